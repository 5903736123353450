package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed" // for openAPIDocument
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/receipt"
)

const receiptsPrefix = "/v1/receipts/"

//go:embed openapi.yaml
var openAPIDocument []byte

// Signer is the part of *client.Client that the gateway uses.
type Signer interface {
	Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error)
	SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error)
	GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error)
	Cancel(ctx context.Context, requestID, keyID string) (client.CancelResult, error)
}

// Handler implements the gateway API.
type Handler struct {
	signer    Signer
	tokenHash atomic.Pointer[[sha256.Size]byte]
	memory    *memoryBudget
	// callCount counts the HTTP/1 calls in progress, each of which occupies a
	// connection. callLimit leaves connections free to carry the refusals.
	callCount   atomic.Int64
	callLimit   int64
	callSeconds *prometheus.HistogramVec
}

// A route's serve function either writes the response or returns an error.
type route struct {
	name, method string
	isPublic     bool
	serve        func(*Handler, http.ResponseWriter, *http.Request) error
}

var (
	signRoute      = route{"sign", http.MethodPost, false, (*Handler).serveSign}
	signBatchRoute = route{"sign_batch", http.MethodPost, false, (*Handler).serveSignBatch}
	cancelRoute    = route{"cancel", http.MethodPost, false, (*Handler).serveCancel}
	receiptRoute   = route{"get_receipt", http.MethodGet, false, (*Handler).serveReceipt}
	openAPIRoute   = route{"openapi", http.MethodGet, true, (*Handler).serveOpenAPI}
	unknownRoute   = route{name: "unknown"}
)

// findRoute replaces http.ServeMux, which would redirect the request IDs that
// contain dot segments or repeated slashes.
func findRoute(path string) *route {
	switch {
	case path == "/v1/sign":
		return &signRoute
	case path == "/v1/sign-batch":
		return &signBatchRoute
	case path == "/v1/cancel":
		return &cancelRoute
	case strings.HasPrefix(path, receiptsPrefix):
		return &receiptRoute
	case path == "/openapi.yaml":
		return &openAPIRoute
	}
	return &unknownRoute
}

// NewHandler returns the API for callers that present token. metrics may be nil.
func NewHandler(signer Signer, token string, metrics prometheus.Registerer) *Handler {
	h := &Handler{
		signer:    signer,
		memory:    &memoryBudget{limit: memoryLimit},
		callLimit: max(int64(descriptors.GetConnectionLimit(maxConnections))*callLimitPercent/100, 1),
		callSeconds: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "custody_gateway_call_seconds",
			Help:    "Duration of HTTP calls, by route and by error code or ok.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 12),
		}, []string{"route", "code"}),
	}
	h.setToken(token)
	return h
}

func (h *Handler) setToken(token string) { h.tokenHash.Store(new(sha256.Sum256([]byte(token)))) }

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	startedAt := time.Now()
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	matched := findRoute(r.URL.Path)
	code := "ok"
	if problem := client.AsError(h.serveRoute(matched, w, r)); problem != nil {
		code = string(problem.Code)
		writeProblem(w, problem)
	}
	h.callSeconds.WithLabelValues(matched.name, code).Observe(time.Since(startedAt).Seconds())
}

func (h *Handler) serveRoute(matched *route, w http.ResponseWriter, r *http.Request) error {
	if !matched.isPublic && !h.isAuthenticated(r) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		return client.Errorf(client.CodeUnauthenticated, "the Authorization header must be Bearer and the gateway's token")
	}
	if matched == &unknownRoute {
		return client.Errorf(client.CodeUnknownRoute, "no route has the path %.200q; see /openapi.yaml", r.URL.Path)
	}
	if r.Method != matched.method {
		w.Header().Set("Allow", matched.method)
		return client.Errorf(codeMethodNotAllowed, "method is %.20q, expected %s", r.Method, matched.method)
	}
	if r.ProtoMajor == 1 && !matched.isPublic {
		if h.callCount.Add(1) > h.callLimit {
			h.callCount.Add(-1)
			return newRequestBody(r, h.memory).discardRest(client.Errorf(client.CodeOverloaded,
				"%d calls are in progress, each on its own connection; this call sent nothing", h.callLimit))
		}
		defer h.callCount.Add(-1)
	}
	return matched.serve(h, w, r)
}

// isAuthenticated compares hashes, so that the time reveals neither the token's
// content nor its length.
func (h *Handler) isAuthenticated(r *http.Request) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	tokenHash := sha256.Sum256([]byte(strings.TrimSpace(token)))
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(tokenHash[:], h.tokenHash.Load()[:]) == 1
}

func (h *Handler) serveSign(w http.ResponseWriter, r *http.Request) error {
	body := newRequestBody(r, h.memory)
	defer body.releaseMemory()
	request, err := decodeRequest(body, len(fieldNames))
	if err == nil {
		err = body.reserveResults(1)
	}
	if err != nil {
		return body.discardRest(err)
	}
	signed, err := h.signer.Sign(r.Context(), request)
	if err != nil {
		return err
	}
	writeReceipt(w, signed)
	return nil
}

func (h *Handler) serveSignBatch(w http.ResponseWriter, r *http.Request) error {
	body := newRequestBody(r, h.memory)
	defer body.releaseMemory()
	requests, results, err := decodeBatch(body)
	if err == nil {
		err = body.reserveResults(len(results))
	}
	if err != nil {
		return body.discardRest(err)
	}
	if len(requests) > 0 {
		signed, err := h.signer.SignBatch(r.Context(), requests)
		if err != nil {
			return err
		}
		for position := range results {
			if results[position].Err == nil {
				results[position], signed = signed[0], signed[1:]
			}
		}
	}
	writeResults(w, results)
	return nil
}

func (h *Handler) serveCancel(w http.ResponseWriter, r *http.Request) error {
	body := newRequestBody(r, h.memory)
	defer body.releaseMemory()
	request, err := decodeRequest(body, cancelFieldCount)
	if err != nil {
		return body.discardRest(err)
	}
	result, err := h.signer.Cancel(r.Context(), request.RequestID, request.KeyID)
	if err != nil {
		return err
	}
	writeCancelResult(w, result)
	return nil
}

func (h *Handler) serveReceipt(w http.ResponseWriter, r *http.Request) error {
	signed, err := h.signer.GetReceipt(r.Context(), strings.TrimPrefix(r.URL.Path, receiptsPrefix))
	if err != nil {
		return err
	}
	writeReceipt(w, signed)
	return nil
}

func (h *Handler) serveOpenAPI(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(openAPIDocument)
	return nil
}
