package mempool

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

// These bound the verification and the memory that one peer can cause with
// envelopes that the state does not admit.
const (
	unadmittedBytesPerSecond = 1 << 20
	unadmittedBurstBytes     = 2 * protocol.MaxEnvelopeSize
)

// unadmittedBudget belongs to one peer.
type unadmittedBudget struct {
	limiter       *rate.Limiter
	envelopeCount prometheus.Counter
}

func newUnadmittedBudgets(registerer prometheus.Registerer) (budgets [protocol.PartyCount + 1]unadmittedBudget) {
	counters := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "custody_mempool_unadmitted_envelopes_total", Help: "Unrequested envelopes from the party that were not admitted, or were over its budget of those.",
	}, []string{"party"})
	for _, party := range protocol.AllParties.Members() {
		budgets[party] = unadmittedBudget{rate.NewLimiter(unadmittedBytesPerSecond, unadmittedBurstBytes), counters.WithLabelValues(party.String())}
	}
	return budgets
}

// prepareWithinBudget is prepareIfNew, but also returns nil for an unrequested
// envelope from a peer whose budget is used up. A replica that lags can use up
// an honest peer's budget; it then fetches what three parties acknowledge.
func (p *Pool) prepareWithinBudget(peer protocol.PartyID, envelope *protocol.Envelope) (*state.Prepared, error) {
	budget := p.unadmitted[peer]
	if budget.limiter.Tokens() <= 0 && !p.isRequested(envelope.Digest) {
		budget.envelopeCount.Inc()
		return nil, nil
	}
	prepared, err := p.prepareIfNew(envelope)
	if err != nil && !p.isRequested(envelope.Digest) {
		budget.envelopeCount.Inc()
		budget.limiter.ReserveN(time.Now(), computeCost(envelope))
	}
	return prepared, err
}

// isRequested reports whether digest is finalized, or is being fetched and is
// known to be held by an honest party.
func (p *Pool) isRequested(digest protocol.Digest) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := p.entries[digest]
	return known != nil && (known.finalized || known.fetch.attemptCount > 0 && known.acknowledged.Count() >= protocol.WeakQuorum)
}
