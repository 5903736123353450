package transport

import (
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/test/assert"
)

// dialUnreadConnections returns count connections of lane, whose handlers have started and receive nothing.
func dialUnreadConnections(t *testing.T, lane Lane, count int, prepare func(*Conn)) (accepted []*Conn) {
	started := make(chan *Conn)
	endpoint := startServer(t, func(conn *Conn) {
		prepare(conn)
		started <- conn
		<-conn.Context().Done()
	})
	identity, _ := newTestIdentity(t, "client")
	for range count {
		assert.RequireValue(identity.Dial(t.Context(), endpoint, lane))
		accepted = append(accepted, <-started)
	}
	return accepted
}

func TestKeyHoldsOnlyItsNewestConnectionsOfALane(t *testing.T) {
	for _, lane := range []Lane{LaneConsensus, LaneControl, LaneEnvelopes, LaneSigning, LaneStore, LaneStatus} {
		const excessCount = 3
		for index, conn := range dialUnreadConnections(t, lane, lanes[lane].maxConnectionsPerKey+excessCount, func(*Conn) {}) {
			if isClosed := conn.Context().Err() != nil; isClosed != (index < excessCount) {
				t.Errorf("connection %d of %s is closed: %t, expected that of only the first %d", index, lane, isClosed, excessCount)
			}
		}
	}
}

func TestConnectionOfAnyKeyCountsAsAHandshakeUntilItIsAdmitted(t *testing.T) {
	for _, lane := range []Lane{LaneEpochs, LaneClient} {
		t.Run(string(lane), func(t *testing.T) {
			var hasAdmitted atomic.Bool
			accepted := dialUnreadConnections(t, lane, 2+descriptors.HandshakeLimit, func(conn *Conn) {
				if !hasAdmitted.Swap(true) {
					conn.MarkAdmitted()
				}
			})
			for index, conn := range accepted[:3] {
				if isClosed := conn.getStripes()[0].writeProbe() != nil; isClosed != (index == 1) {
					t.Errorf("connection %d is closed: %t, expected that of only the oldest one that is not admitted", index, isClosed)
				}
			}
		})
	}
}
