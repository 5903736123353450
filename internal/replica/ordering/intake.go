package ordering

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/state"
)

// Submit verifies envelope on the calling goroutine and adds it to the mempool,
// without waiting for its block. If it has a submitter, it must have come from
// that submitter's connection. Submit returns nil for an envelope that is held or
// applied already, and otherwise may wrap mempool.ErrFull or mempool.ErrNotAdmitted.
func (h *Host) Submit(envelope *protocol.Envelope) error {
	_, err := h.addEnvelope(envelope, mempool.Direct, nil)
	return err
}

// SubmitRequests is Submit that calls reportOld, at most once and on any goroutine, if the envelope
// waits for old entries. Its argument has the positions that need them. searchWait
// is the time for which the call has waited for the search of the request IDs, which reads the disk.
func (h *Host) SubmitRequests(envelope *protocol.Envelope, reportOld func(positions []uint32)) (searchWait time.Duration, err error) {
	return h.addEnvelope(envelope, mempool.Direct, reportOld)
}

func (h *Host) addEnvelope(envelope *protocol.Envelope, source protocol.PartyID, reportOld func([]uint32)) (searchWait time.Duration, err error) {
	var isNeeded bool
	var held *state.Prepared
	err = h.callLoop(func() (err error) {
		isNeeded, err = h.loop.pool.Offer(envelope, source)
		held = h.loop.prepared[envelope.Digest]
		return err
	})
	if held != nil && reportOld != nil {
		_, searchWait = h.waitForSearch(held, reportOld)
	}
	if !isNeeded {
		return searchWait, err
	}
	prepared := h.config.Machine.Prepare(envelope)
	verification := mempool.Verification{Err: h.checkAdmission(prepared), EffectKey: prepared.EffectKey}
	verification.IsPremature = envelope.GetMinRulesVersion() > h.config.Machine.GetRulesVersion()
	if verification.Err == nil {
		verification.Resolution, searchWait = h.waitForSearch(prepared, reportOld)
	} else {
		// An envelope that is not admitted costs a search only once three acknowledgements have overruled that.
		verification.Resolution.NeedsEntries = envelope.Kind.HasSubmitter()
	}
	return searchWait, h.callLoop(func() error {
		err := h.loop.pool.AddVerified(envelope, source, verification)
		if err == nil {
			h.loop.keepEnvelope(inspectedEnvelope{prepared, verification.Resolution})
		}
		return err
	})
}

func (h *Host) waitForSearch(prepared *state.Prepared, reportOld func([]uint32)) (mempool.Resolution, time.Duration) {
	startedAt := time.Now()
	resolution, oldPositions := h.resolver.Inspect(prepared)
	h.reportWait(prepared.Envelope.Digest, resolution, oldPositions, reportOld)
	return resolution, time.Since(startedAt)
}

// reportWait reports at once an envelope whose entries must be fetched. One whose old entries are local is
// usually ordered as soon as its parts would be, so it is reported only if the mempool still holds it back a little later.
func (h *Host) reportWait(digest protocol.Digest, resolution mempool.Resolution, oldPositions []uint32, reportOld func([]uint32)) {
	switch {
	case len(oldPositions) == 0 || reportOld == nil:
	case resolution.NeedsEntries:
		reportOld(oldPositions)
	default:
		time.AfterFunc(h.GetStatus().VoteRoundTrip+health.SchedulingMargin, func() {
			var isHeldBack bool
			_ = h.callLoop(func() error { // A host that has stopped reports nothing.
				isHeldBack = h.loop.pool.IsHeldBack(digest)
				return nil
			})
			if isHeldBack {
				reportOld(oldPositions)
			}
		})
	}
}

// keepEnvelope keeps only the bytes of a governance envelope, which the chain
// prepares again: its key ranges expand to megabytes that no quota counts.
func (l *loopState) keepEnvelope(envelope inspectedEnvelope) {
	prepared := envelope.Prepared
	if !envelope.resolution.IsResolved() {
		l.tasks.unstarted = append(l.tasks.unstarted, envelope)
	}
	if prepared.Envelope.Kind == protocol.KindGovernance {
		prepared = &state.Prepared{Envelope: prepared.Envelope}
	}
	l.prepared[prepared.Envelope.Digest] = prepared
}

func (h *Host) checkAdmission(prepared *state.Prepared) error {
	if nowMS := uint64(time.Now().UnixMilli()); !prepared.Envelope.IsValidAt(nowMS) {
		return fmt.Errorf("not_after is %d ms, expected a time from %d ms to %s later", prepared.Envelope.NotAfterMS, nowMS, protocol.MaxEnvelopeLifetime)
	}
	if err := h.config.Machine.Admit(prepared); err != nil {
		return err
	}
	if blockVersion := governance.GetActivatedVersion(h.config.Replica.Membership, prepared.Envelope); blockVersion != 0 {
		return h.config.CheckRulesSupport(blockVersion)
	}
	return nil
}
