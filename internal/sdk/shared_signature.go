package sdk

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// sharedSignatureTimeout is the time after the outcome from which a submission runs its own session of the log key.
const sharedSignatureTimeout = 100 * time.Millisecond

// logSignatureCounters describe how the submissions got their log signatures.
type logSignatureCounters struct {
	sharedCount, timeoutCount, earlySessionCount atomic.Int64
	// combinedCount heads got their signature from direct shares.
	combinedCount atomic.Int64
	// noteCount tasks have waited for noteWait in total, from their verified signatures to the log signature.
	noteCount, noteWait atomic.Int64
}

func (c *logSignatureCounters) logCounters(logger *slog.Logger) {
	logger.Info("log signatures", "shared_count", c.sharedCount.Load(), "combined_count", c.combinedCount.Load(), "timeout_count", c.timeoutCount.Load(),
		"early_session_count", c.earlySessionCount.Load(), "note_count", c.noteCount.Load(), "note_wait_ms", time.Duration(c.noteWait.Load()).Milliseconds())
}

// handleSignedHead takes the log signature of a shared session. It fails if the sender is faulty.
func (e *epoch) handleSignedHead(signed *wire.Checkpoint) error {
	if len(signed.GetRoot()) != 32 {
		return errors.New("the root of signed_head does not have 32 bytes")
	}
	head := receipt.Checkpoint{Origin: e.membership.Origin, Size: signed.Size, Root: [32]byte(signed.Root)}
	if known, found := e.heads.heads.Peek(head); found && known.hasLogSignature() {
		e.hasSharedSignatures.Store(true)
		return nil
	}
	if !curve.VerifyWithTable(e.policy.Log.PublicKey, head.Body(), signed.LogSignature) {
		return errors.New("signed_head has no valid signature of the log key")
	}
	e.heads.getHead(head.Size, head.Root).setLogSignature(signed.LogSignature)
	e.hasSharedSignatures.Store(true)
	return nil
}

// waitForSharedSignature returns false if the submission needs its own session. After a timeout it
// does so at once, until the next shared signature arrives.
func (s *submission) waitForSharedSignature() bool {
	counters := &s.engine.logSignatures
	if !s.epoch.hasSharedSignatures.Load() {
		counters.earlySessionCount.Add(1)
		return false
	}
	select {
	case <-s.ordered:
	case <-s.ctx.Done():
		return true
	}
	timeout := time.NewTimer(sharedSignatureTimeout)
	defer timeout.Stop()
	select {
	case <-s.head.signed:
	case <-s.ctx.Done():
	case <-timeout.C:
		counters.timeoutCount.Add(1)
		s.epoch.hasSharedSignatures.Store(false)
		return false
	}
	counters.sharedCount.Add(1)
	return true
}

// handleHeadShare sets the log signature of a head once all members of its shared session have sent their shares.
// After an invalid share the head waits for the coordinator's signature, or for the submission's own session.
func (e *epoch) handleHeadShare(id protocol.PartyID, share *wire.HeadShare, counters *logSignatureCounters) error {
	signers := protocol.PartySet(share.GetSigners()) & protocol.AllParties
	if len(share.GetCheckpoint().GetRoot()) != 32 || signers.Count() != protocol.LogThreshold {
		return errors.New("head_share has no root of 32 bytes, or not five signers")
	}
	head := e.heads.getHead(share.Checkpoint.Size, [32]byte(share.Checkpoint.Root))
	shares := head.addShare(id, signers, share)
	if shares == nil {
		return nil
	}
	item := frost.Item{Key: &frost.GroupKey{PublicKey: [32]byte(e.policy.Log.PublicKey)}, Message: head.Body()}
	if signature, err := frost.CombineShares(signers, item, share.SigningPackage, shares); err == nil {
		signature = signature[:ed25519.SignatureSize]
		if curve.VerifyWithTable(e.policy.Log.PublicKey, item.Message, signature) {
			head.setLogSignature(signature)
			counters.combinedCount.Add(1)
		}
	}
	return nil
}

// addShare returns the shares of signers once the head, which has no log signature yet, has them all for one package.
func (h *treeHead) addShare(id protocol.PartyID, signers protocol.PartySet, share *wire.HeadShare) (shares [][]byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.logSignature != nil || h.shares[id-1] != nil {
		return nil
	}
	h.shares[id-1] = share
	for _, member := range signers.ListMembers() {
		other := h.shares[member-1]
		if other == nil || !bytes.Equal(other.SigningPackage, share.SigningPackage) {
			return nil
		}
		shares = append(shares, other.Share)
	}
	return shares
}

func (h *treeHead) hasLogSignature() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.logSignature != nil
}
