package service

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/httpauth"
)

const (
	// approvalLifetime covers one call and the difference between clocks. An account that is
	// removed from the allowlist can be paid for that long, by whoever has kept an approval.
	approvalLifetime = 5 * time.Minute
	// memoryLimit bounds the bodies of all calls in progress, each with at least minCallSize.
	memoryLimit = 256 << 20
	minCallSize = 8 << 10
	// refusalLogRate bounds the refusals that are logged in a second.
	refusalLogRate = 100
)

// The outcomes of a payout in the metrics.
const (
	outcomeAllowlist = "allowlist"
	outcomeEndpoint  = "endpoint"
	outcomeRefused   = "refused"
	outcomeUndecided = "undecided"
)

// handler implements the service's only route.
type handler struct {
	configuration *config.Approver
	tokenHash     atomic.Pointer[httpauth.TokenHash]
	allowlist     atomic.Pointer[allowlist]
	// endpoint is nil if the configuration has none.
	endpoint *Caller
	memory   *semaphore.Weighted

	logger      *slog.Logger
	refusalLogs *rate.Limiter
	payouts     *prometheus.CounterVec
	callSeconds prometheus.Histogram
	badCalls    *prometheus.CounterVec
}

func newHandler(configuration *config.Approver, metrics prometheus.Registerer, logger *slog.Logger) (h *handler, err error) {
	factory := promauto.With(metrics)
	h = &handler{
		configuration: configuration, memory: semaphore.NewWeighted(memoryLimit), logger: logger, refusalLogs: rate.NewLimiter(refusalLogRate, refusalLogRate),
		payouts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_approver_payouts_total", Help: "Payouts by outcome: approved by the allowlist or the endpoint, refused, or undecided because the endpoint failed.",
		}, []string{"outcome"}),
		callSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "custody_approver_call_seconds", Help: "Duration of the calls that were answered.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		badCalls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_approver_failed_calls_total", Help: "Calls that were refused as a whole, by HTTP status.",
		}, []string{"status"}),
	}
	for _, outcome := range []string{outcomeAllowlist, outcomeEndpoint, outcomeRefused, outcomeUndecided} {
		h.payouts.WithLabelValues(outcome)
	}
	if configuration.Endpoint != nil {
		h.endpoint, err = newEndpointCaller(configuration, logger)
	}
	return h, err
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	startedAt := time.Now()
	w.Header().Set("Cache-Control", "no-store")
	refuseCall := func(status int, format string, operands ...any) {
		h.badCalls.WithLabelValues(fmt.Sprint(status)).Inc()
		http.Error(w, fmt.Sprintf(format, operands...), status)
	}
	tokenHash, callSize := httpauth.HashBearerToken(r.Header), max(r.ContentLength, minCallSize)
	switch {
	case subtle.ConstantTimeCompare(tokenHash[:], h.tokenHash.Load()[:]) != 1:
		w.Header().Set("Connection", "close")
		w.Header().Set("WWW-Authenticate", "Bearer")
		refuseCall(http.StatusUnauthorized, "the Authorization header must be Bearer and the service's token")
	case r.Method != http.MethodPost || r.URL.Path != approvePath:
		refuseCall(http.StatusNotFound, "the only route is POST %s", approvePath)
	case r.ContentLength < 0 || r.ContentLength > maxBodySize:
		refuseCall(http.StatusRequestEntityTooLarge, "Content-Length is required, and at most %d", maxBodySize)
	case !h.memory.TryAcquire(callSize):
		refuseCall(http.StatusTooManyRequests, "calls in progress fill the service's %d bytes of memory", memoryLimit)
	default:
		defer h.memory.Release(callSize)
		payouts, err := decodePayouts(r.Body)
		if err != nil {
			refuseCall(http.StatusBadRequest, "%.300v", err)
			return
		}
		w.Header().Set("Content-Type", "application/jsonl")
		h.decidePayouts(r.Context(), w, payouts)
		h.callSeconds.Observe(time.Since(startedAt).Seconds())
	}
}

func (h *handler) decidePayouts(ctx context.Context, w http.ResponseWriter, payouts []*approver.Payout) {
	var first decision
	var unlisted []int
	listed := h.allowlist.Load()
	for position, payout := range payouts {
		switch fields, err := payout.ParseFields(); {
		case err != nil:
			h.addRefusal(&first, position, payout, Refusal{Reason: err.Error()})
		// A replacement can block its first payout, whichever account it pays.
		case fields.Replaces == "" && listed.containsPayee(&fields):
			first.Approved = append(first.Approved, position)
		case h.endpoint != nil:
			unlisted = append(unlisted, position)
		case fields.Replaces != "":
			h.addRefusal(&first, position, payout, Refusal{Reason: "an allowlist cannot approve a payout with replaces, and the service has no endpoint; ask another approver"})
		default:
			h.addRefusal(&first, position, payout, Refusal{Reason: fmt.Sprintf("the allowlist of key %.64s lacks the payout's account, or has it at another bank", fields.KeyID)})
		}
	}
	h.writeDecision(w, &first, payouts, outcomeAllowlist)
	if len(unlisted) > 0 {
		_ = http.NewResponseController(w).Flush() // It fails only if the caller is gone.
		h.writeDecision(w, h.askEndpoint(ctx, payouts, unlisted), payouts, outcomeEndpoint)
	}
}

func (h *handler) askEndpoint(ctx context.Context, payouts []*approver.Payout, positions []int) *decision {
	questions, answers := make([]Question, len(positions)), make([]chan Answer, len(positions))
	for i, position := range positions {
		answers[i] = make(chan Answer, 1)
		questions[i] = Question{Payout: payouts[position], Answers: answers[i]}
	}
	h.endpoint.AskQuestions(questions)
	deadline, result := time.Now().Add(h.endpoint.Timeout), new(decision)
	for i, position := range positions {
		if answer, hasAnswer := WaitForAnswer(ctx, answers[i], deadline); !hasAnswer {
			h.addRefusal(result, position, payouts[position], *h.endpoint.NewTimeoutRefusal())
		} else if answer.Refusal != nil {
			h.addRefusal(result, position, payouts[position], *answer.Refusal)
		} else {
			result.Approved = append(result.Approved, position)
		}
	}
	return result
}

// addRefusal logs no payee.
func (h *handler) addRefusal(result *decision, position int, payout *approver.Payout, refusal Refusal) {
	result.Refusals = append(result.Refusals, positionRefusal{position, refusal})
	if refusal.IsTemporary {
		h.payouts.WithLabelValues(outcomeUndecided).Inc()
		return
	}
	h.payouts.WithLabelValues(outcomeRefused).Inc()
	if h.refusalLogs.Allow() {
		fields, _ := payout.ParseFields() // The reason says why a payout has no fields.
		h.logger.Warn("refused a payout", "request_id", fields.RequestID, "key_id", fields.KeyID, "reason", refusal.Reason)
	}
}

// writeDecision signs the payouts in result.Approved. It ignores a write error, which means that the caller is gone.
func (h *handler) writeDecision(w http.ResponseWriter, result *decision, payouts []*approver.Payout, outcome string) {
	if len(result.Approved) > 0 {
		leaves := make([][32]byte, len(result.Approved))
		for i, position := range result.Approved {
			leaves[i] = approval.HashMessage(payouts[position].Message)
		}
		tree, _ := approval.NewTree(leaves) // maxBatchSize is below its limit.
		result.Approval = approval.Sign(h.configuration.Key, h.configuration.ClusterID, time.Now().Add(approvalLifetime), tree)
		h.payouts.WithLabelValues(outcome).Add(float64(len(leaves)))
	}
	line, _ := json.Marshal(result, jsontext.AllowInvalidUTF8(true)) // No other value fails to encode.
	_, _ = w.Write(append(line, '\n'))
}

// decodePayouts stops at maxBatchSize elements, so that a body of empty objects takes no more memory than its size.
func decodePayouts(body io.Reader) ([]*approver.Payout, error) {
	var request approveRequest
	count := 0
	countPayout := json.UnmarshalFromFunc(func(*jsontext.Decoder, **approver.Payout) error {
		if count++; count > maxBatchSize {
			return fmt.Errorf("payouts has more than %d elements", maxBatchSize)
		}
		return errors.ErrUnsupported // This selects the default decoding.
	})
	if err := json.UnmarshalRead(body, &request, json.WithUnmarshalers(countPayout)); err != nil {
		return nil, err
	}
	if len(request.Payouts) == 0 || slices.Contains(request.Payouts, nil) {
		return nil, fmt.Errorf("payouts must have 1 to %d objects", maxBatchSize)
	}
	return request.Payouts, nil
}
