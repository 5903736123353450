package gateway

import (
	"cmp"
	"context"
	_ "embed" // for openAPIDocument
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/admission"
	"github.com/purlane/custody/internal/gateway/statuscodes"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	receiptsPrefix   = "/v1/receipts/"
	allowancesPrefix = "/v1/allowances/"
	// anonymousTimeout bounds the response to a caller that has no token.
	anonymousTimeout = 2 * time.Second
	// maxAnonymousUploads bounds the bodies that are being discarded before such a response.
	maxAnonymousUploads = 64

	// These are the outcomes of a call besides the error codes.
	codeOK        = "ok"
	codeAbandoned = "abandoned"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// Signer is the part of *client.Client that the gateway uses.
type Signer interface {
	Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error)
	SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error)
	GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error)
	CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error)
	GetAllowances(ctx context.Context, keyID string) (client.Allowances, error)
	CreateKeys(ctx context.Context, keyIDs []string) ([]client.KeyResult, error)
	GetPolicy() *receipt.Policy
}

// Handler implements the gateway API.
type Handler struct {
	callers     *callerTable
	clusterID   protocol.Digest
	memory      *memoryBudget
	callSeconds *prometheus.HistogramVec
	shedCalls   *prometheus.CounterVec

	anonymousUploads *semaphore.Weighted
	// blindingSecrets is a result of config.LoadBlindingSecrets, or is empty.
	blindingSecrets atomic.Pointer[[]config.BlindingSecret]
}

// A route's serve function either writes the response or returns an error.
type route struct {
	name, method string
	group        tokens.RouteGroup
	serve        func(*Handler, *call) error
}

var (
	signRoute       = route{"sign", http.MethodPost, tokens.RoutesPay, (*Handler).serveSign}
	signBatchRoute  = route{"sign_batch", http.MethodPost, tokens.RoutesPay, (*Handler).serveSignBatch}
	payoutsRoute    = route{"payouts", http.MethodPost, tokens.RoutesPay, (*Handler).servePayouts}
	prepareRoute    = route{"prepare_payouts", http.MethodPost, tokens.RoutesPay, (*Handler).servePreparation}
	keysRoute       = route{"create_keys", http.MethodPost, tokens.RoutesKeys, (*Handler).serveKeys}
	cancelRoute     = route{"cancel", http.MethodPost, tokens.RoutesCancel, (*Handler).serveCancel}
	receiptRoute    = route{"get_receipt", http.MethodGet, tokens.RoutesReceipts, (*Handler).serveReceipt}
	lookupsRoute    = route{"get_receipts", http.MethodPost, tokens.RoutesReceipts, (*Handler).serveReceipts}
	allowancesRoute = route{"get_allowances", http.MethodGet, tokens.RoutesAllowances, (*Handler).serveAllowances}
	policyRoute     = route{"get_policy", http.MethodGet, "", (*Handler).servePolicy}
	clusterRoute    = route{"get_cluster", http.MethodGet, "", (*Handler).serveCluster}
	openAPIRoute    = route{"openapi", http.MethodGet, "", (*Handler).serveOpenAPI}
	unknownRoute    = route{name: "unknown"}
)

// findRoute replaces http.ServeMux, which would redirect the request IDs that
// contain dot segments or repeated slashes.
func findRoute(path string) *route {
	switch {
	case path == "/v1/sign":
		return &signRoute
	case path == "/v1/sign-batch":
		return &signBatchRoute
	case path == "/v1/payouts":
		return &payoutsRoute
	case path == "/v1/payouts/prepare":
		return &prepareRoute
	case path == "/v1/keys":
		return &keysRoute
	case path == "/v1/cancel":
		return &cancelRoute
	case path == "/v1/lookups":
		return &lookupsRoute
	case strings.HasPrefix(path, receiptsPrefix):
		return &receiptRoute
	case strings.HasPrefix(path, allowancesPrefix):
		return &allowancesRoute
	case path == "/v1/policy":
		return &policyRoute
	case path == "/v1/cluster":
		return &clusterRoute
	case path == "/openapi.yaml":
		return &openAPIRoute
	}
	return &unknownRoute
}

// NewHandler returns the API for callers that present token. metrics may be nil.
func NewHandler(signer Signer, token string, metrics prometheus.Registerer) *Handler {
	h := &Handler{
		callers:          newCallerTable(signer, metrics),
		memory:           &memoryBudget{limit: memoryLimit, totalLimit: totalMemoryLimit},
		anonymousUploads: semaphore.NewWeighted(maxAnonymousUploads),
		callSeconds: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "custody_gateway_call_seconds",
			Help: "Duration of HTTP calls, by route and by error code or ok.",
			// The bound of 2 s makes the alert on the promised latency exact.
			Buckets: append(prometheus.ExponentialBuckets(0.005, 2, 9), 2, 2.56, 5.12, 10.24),
		}, []string{"route", "code"}),
		shedCalls: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "custody_gateway_shed_calls_total",
			Help: "Calls that the gateway had no CPU time to start, by code: overloaded or abandoned.",
		}, []string{"code"}),
	}
	// An alert needs each series to exist before its first event.
	h.shedCalls.WithLabelValues(string(client.CodeOverloaded))
	h.shedCalls.WithLabelValues(codeAbandoned)
	for _, payoutRoute := range []*route{&signRoute, &signBatchRoute, &payoutsRoute} {
		h.callSeconds.WithLabelValues(payoutRoute.name, string(client.CodeOverloaded))
	}
	h.callers.setTokens(tokens.Set{httpauth.HashToken(token): {Name: tokens.DefaultName}})
	h.blindingSecrets.Store(new([]config.BlindingSecret))
	return h
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	startedAt := time.Now()
	setCommonHeaders(w.Header())
	c := &call{reservation: reservation{budget: h.memory, writer: w}, request: r}
	c.headerSize, c.fieldCount = measureHeader(r)
	defer c.closeCall()
	var tokenProblem *client.Error
	c.signer, tokenProblem = h.callers.authenticateCaller(r.Header, startedAt)
	// The HTTP/1.1 server's own limit includes its read buffer, and so is up to 8 KiB higher.
	if c.headerSize > maxHeaderSize {
		h.refuseHeader(c)
		return
	}
	matched := findRoute(r.URL.Path)
	var err error
	if c.signer != nil {
		err = h.serveRoute(matched, c)
	} else {
		err = h.serveAnonymous(matched, c, tokenProblem)
	}
	code := codeOK
	if problem := client.AsError(err); problem != nil {
		code = string(problem.Code)
		if r.Context().Err() == nil || r.ProtoMajor < 2 {
			c.setRetryDelay(problem)
			writeProblem(c.startProblem(problem), problem)
		} else {
			// The caller has reset the stream, so nobody would read the problem.
			code = codeAbandoned
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	if limiter := findLimiter(r); limiter != nil && code == codeOK && r.Context().Err() == nil {
		limiter.RecordSuccess(c.requestCount, time.Since(c.admittedAt))
	}
	h.callSeconds.WithLabelValues(matched.name, code).Observe(time.Since(startedAt).Seconds())
	if c.signer != nil {
		h.callers.recordCall(c, matched.name, code)
	}
}

// measureHeader returns the size of the request line and the header fields in HTTP/1.1, or that of
// the header list that the admission stage has replaced.
func measureHeader(r *http.Request) (size, fieldCount int) {
	if text := r.Header.Get(admission.HeaderSizeField); text != "" && findAdmission(r) != nil {
		// A caller can send this field itself, so it may only cause a refusal, at a bounded charge.
		if size, err := strconv.ParseInt(text, 10, 32); err == nil && size > maxHeaderSize {
			return int(min(size, admission.MaxDecodedSize)), 0
		}
	}
	size = len(r.Method) + len(r.RequestURI) + len(r.Host) + len("  HTTP/1.1\r\nHost: \r\n\r\n")
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
		fieldCount += len(values)
	}
	return size, fieldCount
}

func (h *Handler) refuseHeader(c *call) {
	if c.signer != nil {
		c.skipBody()
	} else {
		h.limitAnonymous(c)
	}
	http.Error(c.startResponse(), fmt.Sprintf("the headers have %d bytes, the limit is %d", c.headerSize, maxHeaderSize), http.StatusRequestHeaderFieldsTooLarge)
}

// limitAnonymous is for a caller without the token. The memory budget does not cover it,
// so it gets no further streams, and only a few of its uploads are read.
func (h *Handler) limitAnonymous(c *call) {
	c.isAnonymous = true
	c.writer.Header().Set("Connection", "close")
	if c.request.ContentLength != 0 && h.anonymousUploads.TryAcquire(1) {
		c.skipBody()
		h.anonymousUploads.Release(1)
	}
}

func (h *Handler) serveAnonymous(matched *route, c *call, tokenProblem *client.Error) error {
	h.limitAnonymous(c)
	if matched != &openAPIRoute {
		c.writer.Header().Set("WWW-Authenticate", "Bearer")
		return tokenProblem
	}
	if err := matched.checkRequest(c); err != nil {
		return err
	}
	return matched.serve(h, c)
}

func (h *Handler) serveRoute(matched *route, c *call) error {
	if !c.waitForPermit() {
		h.shedCalls.WithLabelValues(string(client.CodeOverloaded)).Inc()
		return c.discardBody(errBacklog)
	}
	if err := matched.checkRequest(c); err != nil {
		return c.discardBody(err)
	}
	if problem := c.signer.refuseRequest(c.signer.token.CheckRoutes(matched.group)); problem != nil {
		return c.discardBody(problem)
	}
	c.callers, c.group, c.isLookupBatch = h.callers, matched.group, matched == &lookupsRoute
	if err := c.openCall(); err != nil {
		return err
	}
	if c.request.Method == http.MethodGet {
		if err := c.admitCall(1, nil); err != nil {
			return err
		}
	}
	return matched.serve(h, c)
}

func (r *route) checkRequest(c *call) error {
	if r == &unknownRoute {
		return client.Errorf(client.CodeUnknownRoute, "no route has the path %.200q; see /openapi.yaml", c.request.URL.Path)
	}
	if c.request.Method != r.method {
		c.writer.Header().Set("Allow", r.method)
		return client.Errorf(statuscodes.CodeMethodNotAllowed, "method is %.20q, expected %s", c.request.Method, r.method)
	}
	return nil
}

func (h *Handler) servePolicy(c *call) error {
	writeBody(c.startResponse(), "text/plain; charset=utf-8", c.signer.GetPolicy().Text)
	return nil
}

func (h *Handler) serveCluster(c *call) error {
	writeBody(c.startResponse(), "application/json", fmt.Appendf(nil, `{"cluster_id":"%x"}`+"\n", h.clusterID[:]))
	return nil
}

func (*Handler) serveOpenAPI(c *call) error {
	writeBody(c.startResponse(), "application/yaml", openAPIDocument)
	return nil
}

func (h *Handler) serveSign(c *call) error {
	request, err := decodeRequest(c, len(fieldNames))
	if err := c.admitCall(1, err); err != nil {
		return err
	}
	signed, err := c.signMessage(request)
	if err != nil {
		return err
	}
	writeReceipt(c.startResponse(), signed)
	return nil
}

func (h *Handler) serveSignBatch(c *call) error {
	requests, results, err := decodeBatch(c)
	if err := c.admitCall(len(results), err); err != nil {
		return err
	}
	if len(requests) > 0 {
		signed, err := c.signMessages(requests)
		if err != nil {
			return err
		}
		for position := range results {
			if results[position].Err == nil {
				results[position], signed = signed[0], signed[1:]
			}
		}
	}
	writeResults(c.startResponse(), results)
	return nil
}

func (h *Handler) serveCancel(c *call) error {
	request, err := decodeRequest(c, cancelFieldCount)
	if err := c.admitCall(1, err); err != nil {
		return err
	}
	result, err := c.signer.CancelRequest(c.request.Context(), request.Request)
	if err != nil {
		return err
	}
	writeJSON(c.startResponse(), result)
	return nil
}

func (h *Handler) serveReceipt(c *call) error {
	requestID := strings.TrimPrefix(c.request.URL.Path, receiptsPrefix)
	// A proxy can turn the path of the ID a//b into that of a/b. It leaves the query as it is.
	if c.request.URL.RawQuery != "" {
		requestID = cmp.Or(c.request.URL.Query().Get("request_id"), requestID)
	}
	signed, err := c.signer.GetReceipt(c.request.Context(), requestID)
	if err != nil {
		return err
	}
	writeReceipt(c.startResponse(), signed)
	return nil
}

func (h *Handler) serveAllowances(c *call) error {
	allowances, err := c.signer.GetAllowances(c.request.Context(), strings.TrimPrefix(c.request.URL.Path, allowancesPrefix))
	if err != nil {
		return err
	}
	writeJSON(c.startResponse(), allowances)
	return nil
}
