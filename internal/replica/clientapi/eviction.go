package clientapi

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

// selectEviction returns the one of a submitter's conns that added replaces, or nil. That is an obsolete one,
// or else that of the newest client. All replicas so keep the same clients, which need five.
func selectEviction(conns []*transport.Conn, added *transport.Conn) *transport.Conn {
	if evicted := selectLowestPriority(append(slices.Clip(conns), added)); evicted != added {
		return evicted
	}
	return nil
}

// selectBudgetEviction returns the connection that added, of the group addedName, replaces in a full socket budget, or nil.
// The order of arrival does not decide, so all replicas keep the same clients. Start times are compared only within a group,
// because a submitter could state an early one.
func selectBudgetEviction(groups map[string]*connectionGroup, addedName string, added *transport.Conn) (*connectionGroup, *transport.Conn) {
	own := groups[addedName]
	if obsolete := findObsolete(append(slices.Clip(own.conns), added)); obsolete != nil {
		return own, obsolete
	}
	// Retired keys yield first, then the group with the most connections, then the one with the last name.
	getWeight := func(name string, connectionCount int) int {
		if strings.HasPrefix(name, retiredKeyPrefix) {
			return maxSubmitterConnections + connectionCount
		}
		return connectionCount
	}
	selectedName, maxWeight := addedName, getWeight(addedName, len(own.conns)+1)
	for name, group := range groups {
		weight := getWeight(name, len(group.conns))
		if name != "" && len(group.conns) > 0 && cmp.Or(cmp.Compare(weight, maxWeight), cmp.Compare(name, selectedName)) > 0 {
			selectedName, maxWeight = name, weight
		}
	}
	if selectedName == addedName {
		return own, selectEviction(own.conns, added)
	}
	return groups[selectedName], selectLowestPriority(groups[selectedName].conns)
}

// selectLowestPriority returns an obsolete one of conns, or else that of the newest client, or of equally new ones the last.
func selectLowestPriority(conns []*transport.Conn) *transport.Conn {
	if obsolete := findObsolete(conns); obsolete != nil {
		return obsolete
	}
	newest := conns[0]
	for _, conn := range conns {
		if getStartTime(conn) >= getStartTime(newest) {
			newest = conn
		}
	}
	return newest
}

// findObsolete returns one of a group's conns, which are in order of arrival, or nil. Its key has been rotated,
// or its client has redialed or is silent. A silent client that was only paused gets its connection back when it redials.
func findObsolete(conns []*transport.Conn) *transport.Conn {
	for index, conn := range conns {
		id := conn.GetPeerInstance().ID
		isSameClient := func(other *transport.Conn) bool { return id != "" && other.GetPeerInstance().ID == id }
		if !conn.GetPeerKey().Equal(conns[len(conns)-1].GetPeerKey()) || slices.ContainsFunc(conns[index+1:], isSameClient) || conn.GetTimeUntilSilent() == 0 {
			return conn
		}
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

// buildRefusal lets a client redial just when a connection of its group can first be silent. So it
// replaces a failed client without further delay, and makes about one handshake a second otherwise.
func (s *Server) buildRefusal(groupName string, isBudgetFull bool) *transport.Refusal {
	refusal := &transport.Refusal{Cause: transport.CauseTooManyClients, RedialDelay: transport.MaxRedialDelay}
	if isBudgetFull {
		refusal.Cause = transport.CauseNoSocket
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, conn := range s.groups[groupName].conns {
		refusal.RedialDelay = min(refusal.RedialDelay, conn.GetTimeUntilSilent())
	}
	return refusal
}
