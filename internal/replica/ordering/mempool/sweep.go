package mempool

import (
	"context"
	"slices"
	"time"

	"github.com/purlane/custody/internal/replica/state"
)

const (
	sweepInterval = 20 * time.Millisecond
	// admissionRetryPeriod is how long an envelope that the state does not admit
	// is kept, in case the state only lags behind the sender's.
	admissionRetryPeriod = 2 * time.Second
	placeholderLifetime  = 10 * time.Second
	// placeholderSweepInterval separates the visits of entries that are not watched.
	placeholderSweepInterval = time.Second
)

func (p *Pool) runSweeps(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	placeholderTicker := time.NewTicker(placeholderSweepInterval)
	defer placeholderTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			p.sweepEntries(time.Now())
		case <-placeholderTicker.C:
			p.removeExpiredPlaceholders(time.Now())
		}
	}
}

func (p *Pool) removeExpiredPlaceholders(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.entries {
		if target.prepared == nil && !target.finalized && p.isExpired(target, now) {
			p.removeEntry(target)
		}
	}
}

// sweepEntries removes expired entries, fetches missing envelopes and retries admission.
func (p *Pool) sweepEntries(now time.Time) {
	var unadmitted []*state.Prepared
	p.mutex.Lock()
	plan := p.newFetchPlan(now)
	plan.addFinalized()
	for target := range p.watched {
		switch {
		case target.finalized:
		case p.isExpired(target, now):
			p.removeEntry(target)
			target.segment.releaseReference()
		case target.prepared == nil:
			plan.addUnfinalized(target)
		case !p.isAccepted(target):
			unadmitted = append(unadmitted, target.prepared)
		}
	}
	p.ready = slices.DeleteFunc(p.ready, func(target *entry) bool { return target.removed })
	p.mutex.Unlock()
	plan.sendQueries()
	p.retryAdmission(unadmitted)
}

func (p *Pool) isExpired(target *entry, now time.Time) bool {
	switch {
	case target.prepared == nil:
		return now.Sub(target.createdAt) > placeholderLifetime
	case !p.isAccepted(target):
		return now.Sub(target.createdAt) > admissionRetryPeriod
	default:
		// Block time never decreases, so no later block can include the envelope.
		// The local clock would not do: a block that has it may yet be finalized.
		return target.prepared.Envelope.NotAfterMS < p.chain.appliedTimeMS
	}
}

func (p *Pool) retryAdmission(unadmitted []*state.Prepared) {
	var accepted []byte
	for _, prepared := range unadmitted {
		if p.admitEnvelope(prepared) != nil {
			continue
		}
		p.mutex.Lock()
		if target := p.entries[prepared.Envelope.Digest]; target != nil && target.prepared != nil && !p.isAccepted(target) && p.acceptAdmitted(target) {
			accepted = append(accepted, target.digest[:]...)
		}
		p.mutex.Unlock()
	}
	p.sendAcknowledgements(p.peers, accepted)
}
