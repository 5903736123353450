package clientapi

import (
	"cmp"
	"math"
	"slices"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

// selectEviction returns the one of a submitter's conns, which are in order of arrival, that added replaces, or nil.
// That is one of a rotated key, or else one whose client has redialed, or else that of the newest client.
// All replicas so keep the same clients, which need five.
func selectEviction(conns []*transport.Conn, added *transport.Conn) *transport.Conn {
	for _, conn := range conns {
		if !conn.GetPeerKey().Equal(added.GetPeerKey()) {
			return conn
		}
	}
	for index, conn := range conns {
		id := conn.GetPeerInstance().ID
		isSameClient := func(other *transport.Conn) bool { return id != "" && other.GetPeerInstance().ID == id }
		if isSameClient(added) || slices.ContainsFunc(conns[index+1:], isSameClient) {
			return conn
		}
	}
	newest := slices.MaxFunc(conns, func(a, b *transport.Conn) int { return cmp.Compare(getStartTime(a), getStartTime(b)) })
	if getStartTime(newest) > getStartTime(added) {
		return newest
	}
	return nil
}

// getStartTime ranks a client as the newest if its clock is so slow that its envelopes have expired when it creates them.
func getStartTime(conn *transport.Conn) int64 {
	instance := conn.GetPeerInstance()
	if instance.ClockLag > protocol.DefaultEnvelopeLifetime {
		return math.MaxInt64
	}
	return instance.StartTime
}
