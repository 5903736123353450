package gateway

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/platform/httpauth"
)

// refusalLogInterval is the least time between two warnings about one token.
const refusalLogInterval = time.Second

var errNoToken = client.Errorf(client.CodeUnauthenticated, "the Authorization header must be Bearer and the gateway's token")

// callerTable authenticates calls, and names their tokens in the metrics and the log.
type callerTable struct {
	unscoped Signer
	signers  atomic.Pointer[map[httpauth.TokenHash]*scopedSigner]
	// approvers and logger may be replaced before setTokens is called.
	approvers       *approverTable
	logger          *slog.Logger
	calls, refusals *prometheus.CounterVec
	expiries        *prometheus.GaugeVec
}

func newCallerTable(signer Signer, metrics prometheus.Registerer) *callerTable {
	factory := promauto.With(metrics)
	return &callerTable{
		unscoped: signer,
		logger:   slog.New(slog.DiscardHandler),
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_gateway_token_calls_total", Help: "Authenticated calls, by the token's name, by route and by error code or ok.",
		}, []string{"token", "route", "code"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_gateway_token_refusals_total", Help: "Requests that were outside their token's scope, or came after its expiry.",
		}, []string{"token"}),
		expiries: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "custody_gateway_token_expiry_timestamp_seconds", Help: "Unix time at which a scoped token expires.",
		}, []string{"token"}),
	}
}

// setTokens applies to each call that admitCall has not yet admitted, on open connections too.
func (t *callerTable) setTokens(set tokens.Set) {
	signers := make(map[httpauth.TokenHash]*scopedSigner, len(set))
	t.expiries.Reset()
	for hash, token := range set {
		refusalCount, warnings := t.refusals.WithLabelValues(token.Name), &rate.Sometimes{Interval: refusalLogInterval}
		signers[hash] = &scopedSigner{unscoped: t.unscoped, approvers: t.approvers, token: token, recordRefusal: func(reason error) {
			refusalCount.Inc()
			warnings.Do(func() { t.logger.Warn("refused a token", "token", token.Name, "reason", reason) })
		}}
		if token.IsRestricted() {
			t.expiries.WithLabelValues(token.Name).Set(float64(token.ExpiresAt.Unix()))
		}
	}
	t.signers.Store(&signers)
}

// authenticateCaller returns the Signer for the token in header. The caller of an expired token is anonymous.
func (t *callerTable) authenticateCaller(header http.Header, now time.Time) (*scopedSigner, *client.Error) {
	signer := (*t.signers.Load())[httpauth.HashBearerToken(header)]
	if signer == nil {
		return nil, errNoToken
	}
	if token := signer.token; token.IsExpired(now) {
		problem := client.Errorf(client.CodeUnauthenticated, "token %q expired at %s", token.Name, token.ExpiresAt.UTC().Format(time.RFC3339))
		signer.recordRefusal(problem)
		return nil, problem
	}
	return signer, nil
}

func (t *callerTable) recordCall(c *call, routeName, code string) {
	name := c.signer.token.Name
	t.calls.WithLabelValues(name, routeName, code).Inc()
	if ctx := c.request.Context(); t.logger.Enabled(ctx, slog.LevelDebug) {
		t.logger.DebugContext(ctx, "served a call", "token", name, "route", routeName, "code", code, "requests", c.requestCount, "address", c.request.RemoteAddr)
	}
}
