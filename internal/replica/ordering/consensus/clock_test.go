package consensus

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Five parties start with clocks that are 50 s ahead, and are restarted with correct ones.
func TestServiceResumesAfterFiveClocksWereAhead(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 30*time.Millisecond)
	for _, offset := range []time.Duration{50 * time.Second, 0} {
		for _, h := range s.hosts[:protocol.Quorum] {
			h.clockOffset = offset
		}
		restartHosts(s.hosts[:protocol.Quorum]...)
		waitForPhase(t, s, PhaseRejoined, s.hosts[:protocol.Quorum]...)
	}
	envelope := s.submitPayouts(time.Millisecond)
	if !s.runUntil(10*time.Second, func() bool { return s.envelopes[envelope].signedAt != 0 }) {
		t.Fatal("the envelope is not signed")
	}
}

func TestBlockTimeDecreasesOnlyFromBeyondTheClockSkew(t *testing.T) {
	const clockMS = 1_000_000
	for _, c := range []struct {
		parentLeadMS, blockLeadMS int64
		isValid                   bool
	}{
		{0, -1, false},
		{10_000, 0, false},
		{10_000, 10_000, true},
		{10_001, 10_001, false},
		{10_001, 0, true},
		{10_001, 5_001, false},
		{10_001, -5_001, false},
	} {
		if isValidTime(uint64(clockMS+c.blockLeadMS), uint64(clockMS+c.parentLeadMS), clockMS) != c.isValid {
			t.Errorf("isValidTime returned %t for %+v", !c.isValid, c)
		}
	}
}

func TestNoEnvelopeIsNotarizedUntilADecreaseOfBlockTimeIsStored(t *testing.T) {
	f := newFixture(t)
	future := f.makeBlock(MakeView(1, 1), nil)
	f.receiveProposal(future)
	f.now = f.now.Add(-time.Hour)
	corrected := f.makeBlock(MakeView(1, 2), future)
	full := f.makeBlock(MakeView(1, 3), corrected)
	full.Envelopes = []protocol.EnvelopeRef{makeEnvelopeRef(1)}
	f.receiveProposal(corrected)
	f.expectVote(makeSubject(Notarize, corrected), true)
	f.receiveProposal(full)
	f.receiveMessage(2, makeCertificate(makeSubject(Finalize, future)))
	// Unlike receiveMessage, this does not store the block.
	f.core.Receive(f.now, 2, makeCertificate(makeSubject(Finalize, corrected)).Marshal())
	if f.core.hasOwnVote(makeSubject(Notarize, full)) {
		t.Fatal("the party voted before the decrease was stored")
	}
	f.core.TakeOutput()
	f.core.NotifyStored(f.now, corrected.Height)
	if !f.core.hasOwnVote(makeSubject(Notarize, full)) {
		t.Fatal("the party did not vote after the decrease was stored")
	}
}
