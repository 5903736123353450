package ordering

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/state"
)

// Submit verifies envelope on the calling goroutine and adds it to the mempool,
// without waiting for its block. If it has a submitter, it must have come from
// that submitter's connection. Submit returns nil for an envelope that is held or
// applied already, and otherwise may wrap mempool.ErrFull or mempool.ErrNotAdmitted.
func (h *Host) Submit(envelope *protocol.Envelope) error {
	return h.addEnvelope(envelope, mempool.Direct)
}

func (h *Host) addEnvelope(envelope *protocol.Envelope, source protocol.PartyID) error {
	var isNeeded bool
	err := h.callLoop(func() (err error) {
		isNeeded, err = h.loop.pool.Offer(envelope, source)
		return err
	})
	if !isNeeded {
		return err
	}
	prepared := h.config.Machine.Prepare(envelope)
	verification := mempool.Verification{Err: h.checkAdmission(prepared), EffectKey: prepared.EffectKey}
	verification.IsPremature = envelope.GetMinRulesVersion() > h.config.Machine.GetRulesVersion()
	return h.callLoop(func() error {
		err := h.loop.pool.AddVerified(envelope, source, verification)
		if err == nil {
			h.loop.keepPrepared(prepared)
		}
		return err
	})
}

// keepPrepared keeps only the bytes of a governance envelope, which the chain
// prepares again: its key ranges expand to megabytes that no quota counts.
func (l *loopState) keepPrepared(prepared *state.Prepared) {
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
