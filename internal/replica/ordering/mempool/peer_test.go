package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Party 7 fetches a backlog that fills every window, so the usual timeout of the last queries is 3 s.
func TestPeerThatAnswersOnlySomeQueriesDelaysNoBlock(t *testing.T) {
	const faulty, fetcher protocol.PartyID = 1, 7
	for name, answerQuery := range map[string]func(c *cluster, query openQuery){
		"supplies all but one envelope": func(c *cluster, query openQuery) {
			_ = c.addEnvelope(fetcher, c.envelopes[query.target.digest], faulty)
		},
		"denies all but one envelope": func(c *cluster, query openQuery) {
			c.cores[fetcher].ReceiveAbsent(faulty, []protocol.Digest{query.target.digest})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.mute = protocol.NewPartySet(faulty)
			var blocks []*protocol.Block
			for height := range uint64(4) {
				var envelopes []*protocol.Envelope
				for range 80 {
					envelopes = append(envelopes, c.submitTo(c.createEnvelope("a", envelopeSize), 1, 2, 3, 4, 5, 6))
				}
				blocks = append(blocks, c.createBlock(height+1, envelopes...))
			}
			c.advanceTime(roundTrip / 2)
			for _, block := range blocks {
				c.finalizeBlock(block)
			}
			p := &c.cores[fetcher].peers[faulty]
			for len(p.queries) == 0 {
				c.advanceTime(time.Millisecond)
			}
			withheld := p.queries[len(p.queries)-1]
			for end := c.now.Add(time.Second); c.now.Before(end); {
				c.advanceTime(roundTrip / 2)
				for _, query := range slices.Clone(p.queries) {
					if query.target != withheld.target {
						answerQuery(c, query)
					}
				}
			}
			requireEqual(t, "applied height", c.appliedHeights[fetcher], 4)
		})
	}
}
