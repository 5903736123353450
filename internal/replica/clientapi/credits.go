package clientapi

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

const (
	// maxResponseSize bounds the bytes that a client can claim to have paid for the response to one request.
	maxResponseSize = 3 * protocol.MaxMessageSize
	// yieldInterval separates the checks of a submission that exceeds its client's grant.
	yieldInterval = 25 * time.Millisecond
	// staleInterval replaces it once the submission waits only for a peer.
	staleInterval = time.Second
)

func (s *Server) registerCreditMetrics() {
	addGauge := func(name, help string, getValue func(credit.Status) float64) {
		promauto.With(s.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return getValue(s.window.GetStatus(time.Now())) })
	}
	addGauge("custody_credit_window", "Credits that this party grants to all clients. A typical payout in flight takes one.",
		func(status credit.Status) float64 { return status.TotalLimit })
	addGauge("custody_credit_envelope_gap_seconds", "Time that this party asks each client to leave between two envelopes that are not full.",
		func(status credit.Status) float64 { return status.EnvelopeGap.Seconds() })
	addGauge("custody_credit_busy_clients", "Clients that have calls in progress.",
		func(status credit.Status) float64 { return float64(status.BusyCount) })
	addGauge("custody_credit_saturated_clients", "Busy clients whose work meets a queue.",
		func(status credit.Status) float64 { return float64(status.SaturatedCount) })
}

// computePaidSize returns the bytes that the credits of envelope pay for.
func computePaidSize(envelope *protocol.Envelope, responseByteCount uint32) int {
	return len(envelope.Bytes) + min(int(responseByteCount), len(envelope.Requests)*maxResponseSize)
}

// yieldToOthers waits while running exceeds its client's grant and others lack capacity. It ends the wait once a
// peer has taken the envelope, which this party would otherwise fetch. It fails if ctx ends meanwhile.
//
// An envelope that has waited until its caller is about to leave waits only for a peer. In an overload
// the log would otherwise order nothing but envelopes whose calls end before they are signed.
func (c *connection) yieldToOthers(ctx context.Context, running *submission, decided <-chan *decision) error {
	markYielded := sync.OnceFunc(func() { close(running.yielded) })
	defer markYielded()
	mustYield := func() bool { return running.ticket != nil && len(decided) == 0 && running.ticket.MustYield(time.Now()) }
	if !mustYield() {
		return nil
	}
	acknowledged, stopWatching := c.server.config.WatchEnvelope(running.envelope.Digest)
	defer stopWatching()
	// A stale envelope that is ordered after all must count again. Otherwise the caller closes the ticket.
	defer running.ticket.MarkRevived()
	// The expiry also shows a wait in the sockets, but comes from a clock that may be slow.
	lifetime := min(time.Until(time.UnixMilli(int64(running.envelope.NotAfterMS)))+protocol.MaxClockSkew, protocol.DefaultEnvelopeLifetime)
	staleAt := time.Now().Add(lifetime - mempool.MinAwaitedLifetime)
	isStale := func() bool { return ctx.Err() != nil || time.Now().After(staleAt) }
	// Only the oldest waiting submission of a connection polls. Hundreds would keep consensus from a processor.
	for previousYielded := running.previousYielded; mustYield() || len(decided) == 0 && isStale(); {
		var poll <-chan time.Time
		if isStale() {
			// It no longer holds up the connection's later envelopes, whose callers still wait.
			running.ticket.MarkOld()
			markYielded()
			poll = time.After(staleInterval)
		} else if previousYielded == nil {
			poll = time.After(yieldInterval)
		}
		select {
		case <-acknowledged:
			return nil
		case <-previousYielded:
			previousYielded = nil
		case <-poll:
		case <-ctx.Done():
			select {
			case <-acknowledged:
				return nil
			default:
				return context.Cause(ctx)
			}
		}
	}
	return nil
}
