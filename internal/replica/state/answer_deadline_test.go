package state_test

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// A faulty leader logs a false complaint at the earliest time that the voters accept, and gives its next
// block the latest. That takes 10 s of block time and no real time, so version 6 waits 10 s more.
func TestLeaderCannotUseUpAnswerTimeout(t *testing.T) {
	for blockVersion, timeout := range map[uint8]time.Duration{
		protocol.BlockVersion5: 10 * time.Second,
		protocol.BlockVersion6: 10*time.Second + 2*protocol.MaxClockSkew,
	} {
		n := newNode(t)
		n.blockVersion = blockVersion
		n.applyEnvelopes()
		signers := newSignerSet(identities)
		dealing := signers[0].collectMessages(n)[0]
		n.applyMessage(dealing)
		n.applyMessage(signers[1].AccuseDealer(assert.RequireValue(dkg.ParseMessage(identities.Genesis, dealing)).Header))
		deadlineMS := n.timestampMS + uint64(timeout.Milliseconds())
		for expectedCount, timestampMS := range []uint64{deadlineMS - 1, deadlineMS} {
			n.timestampMS = timestampMS - 1 // applyEnvelopes adds 1 ms.
			n.applyEnvelopes()
			if count := len(n.listDecisions(dkg.TypeExclusion)); count != expectedCount {
				t.Errorf("version %d has %d exclusions at %d ms, expected %d for the deadline %d ms", blockVersion, count, timestampMS, expectedCount, deadlineMS)
			}
		}
	}
}
