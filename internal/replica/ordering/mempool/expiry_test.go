package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// A holder drops an envelope at its not_after, and would answer each query for it with Absent.
func TestExpiredPlaceholdersDoNotStarveAHoldersLaterEnvelopes(t *testing.T) {
	const interval, muteDuration = 50 * time.Millisecond, 20 * time.Second
	for holderCount := 1; holderCount <= protocol.WeakQuorum; holderCount++ {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			c := newCluster(t)
			holders := protocol.AllParties.ListMembers()[:holderCount]
			submitFor := func(duration time.Duration) (envelopes []*protocol.Envelope) {
				for range duration / interval {
					for range holderCount {
						envelopes = append(envelopes, c.submitTo(c.createEnvelope("a", 100), holders...))
					}
					c.advanceTime(interval)
					c.finalizeBlock(c.createBlock(c.appliedHeights[1] + 1))
				}
				return envelopes
			}
			c.mute = protocol.NewPartySet(holders...)
			submitFor(muteDuration)
			c.mute = 0
			submitFor(2 * time.Second)
			requireEqual(t, "ready parties", c.listReady(submitFor(time.Second)[0]), protocol.AllParties)
		})
	}
}
