package clientapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestStaleEnvelopesThatAPeerHasCountAgainstTheGrant(t *testing.T) {
	const envelopeCount = 24
	synctest.Test(t, func(t *testing.T) {
		var watchCount atomic.Int64
		oldReporters := make(chan func([]uint32), envelopeCount+1)
		f := startMemoryFixture(t, func(s *Server) {
			watchEnvelope, submit := s.config.WatchEnvelope, s.config.Submit
			s.config.WatchEnvelope = func(digest protocol.Digest) (<-chan struct{}, func()) {
				watchCount.Add(1)
				return watchEnvelope(digest)
			}
			s.config.Submit = func(envelope *protocol.Envelope, reportOld func([]uint32)) (time.Duration, error) {
				oldReporters <- reportOld
				return submit(envelope, reportOld)
			}
		})
		flooder := f.dialAs("backend")
		f.sendUntilYielding(flooder, envelopeCount, f.signWithLifetime(floodRequestCount, staleLifetime))
		// This takes the envelopes that were within the grant out of it. Their release would also raise the grant.
		for len(oldReporters) > 0 {
			(<-oldReporters)([]uint32{0})
		}
		close(f.acknowledged)
		for range envelopeCount {
			<-f.submitted
		}
		// An envelope beyond the grant looks for a peer that has it.
		earlierCount := watchCount.Load()
		flooder.sendSubmit(envelopeCount, f.buildRequests("backend", 1).Bytes)
		<-f.submitted
		if watchCount.Load() == earlierCount {
			t.Error("a fresh envelope is within the grant, although the stale ones are in the mempool")
		}
	})
}
