package faults

import (
	"fmt"
	"os"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

var linkScenarios = []scenario{
	{name: "partition", inject: func(r *run) { r.partitionLeaders(true, true) }},
	{name: "partition-outbound", inject: func(r *run) { r.partitionLeaders(true, false) }},
	{name: "partition-inbound", inject: func(r *run) { r.partitionLeaders(false, true) }},
	{name: "brief-partition", inject: (*run).partitionBriefly},
	{name: "slow-links", inject: (*run).delayLeaders},
	{name: "unequal-distances", inject: (*run).pauseAcrossSites},
	{name: "limited-pause", limitsBandwidth: true, inject: func(r *run) { r.returnThroughBottleneck(r.pauseParties) }},
	{name: "limited-wiped-disk", limitsBandwidth: true, inject: func(r *run) {
		r.returnThroughBottleneck(func(parties protocol.PartySet) { r.killAndRestart(parties, os.RemoveAll) })
	}},
}

// forEachLink visits the links from each member of parties to every other node.
func forEachLink(parties protocol.PartySet, visit func(member, other protocol.PartyID)) {
	for _, member := range parties.ListMembers() {
		for _, other := range append((protocol.AllParties &^ parties).ListMembers(), devnet.Clients) {
			visit(member, other)
		}
	}
}

func (r *run) setPartition(parties protocol.PartySet, dropsOutbound, dropsInbound bool) {
	forEachLink(parties, func(member, other protocol.PartyID) {
		r.SetBlackholed(member, other, dropsOutbound)
		r.SetBlackholed(other, member, dropsInbound)
	})
}

func (r *run) partitionLeaders(dropsOutbound, dropsInbound bool) {
	parties := r.fetchLeaderPair()
	r.setPartition(parties, dropsOutbound, dropsInbound)
	index := r.holdFault(parties)
	for _, id := range parties.ListMembers() {
		if size := r.fetchReport(id).TreeSize; dropsInbound && size > index {
			r.t.Errorf("%s has %d entries, expected it to lack entry %d, which was logged during the partition", id, size, index)
		}
	}
	r.setPartition(parties, false, false)
}

// partitionBriefly cuts off the next leaders at the moment that the first two return.
func (r *run) partitionBriefly() {
	first := r.fetchLeaderPair()
	r.setPartition(first, true, true)
	r.holdFaultFor(first, time.Second)
	cluster.WaitUntil(r.t, "the next leader", func() error { return r.checkReplaced(first) })
	second := selectPair(r.fetchLeader(first), 1)
	r.setPartition(first, false, false)
	r.setPartition(second, true, true)
	r.holdFault(second)
	r.setPartition(second, false, false)
}

func (r *run) delayLeaders() {
	parties := r.fetchLeaderPair()
	setRoundTrip := func(roundTrip time.Duration) {
		forEachLink(parties, func(member, other protocol.PartyID) { r.SetRoundTrip(member, other, roundTrip) })
	}
	const addedDelay = 300 * time.Millisecond
	setRoundTrip(r.profile.roundTrip + addedDelay)
	r.holdFault(0)
	r.waitForRoundTrip(parties, addedDelay)
	setRoundTrip(r.profile.roundTrip)
}

func (r *run) waitForRoundTrip(parties protocol.PartySet, minimum time.Duration) {
	for _, id := range parties.ListMembers() {
		cluster.WaitUntil(r.t, id.String()+" measures the delay", func() error {
			if seconds := r.readMetric(r.GetParty(id).Replica, "custody_consensus_round_trip_seconds"); seconds < minimum.Seconds() {
				return fmt.Errorf("its round trip is %g s, expected at least %s", seconds, minimum)
			}
			return nil
		})
	}
}

// pauseAcrossSites puts the clients and the next three leaders at one site, and two
// parties at each of two others. It then pauses two of the near ones, so that every
// quorum needs the farthest.
func (r *run) pauseAcrossSites() {
	roundTripsMS := [3][3]time.Duration{{2, 30, 80}, {30, 2, 60}, {80, 60, 2}}
	var sites [protocol.PartyCount + 1]int
	leader := r.fetchLeader(0)
	for termDistance, site := range []int{0, 0, 0, 1, 1, 2, 2} {
		sites[getLaterLeader(leader, protocol.PartyID(termDistance))] = site
	}
	var farthest protocol.PartySet
	for _, id := range protocol.AllParties.ListMembers() {
		for other := range id {
			r.SetRoundTrip(id, other, roundTripsMS[sites[id]][sites[other]]*time.Millisecond)
			defer r.SetRoundTrip(id, other, r.profile.roundTrip)
		}
		if sites[id] == 2 {
			farthest = farthest.With(id)
		}
	}
	r.holdFaultFor(0, r.profile.margin)
	r.waitForRoundTrip(farthest, 80*time.Millisecond)
	r.pauseParties(selectPair(leader, 1))
}

// returnThroughBottleneck requires that the parties which suffer causeOutage catch
// up under the load, and that the bandwidth limit delays what they receive.
func (r *run) returnThroughBottleneck(causeOutage func(protocol.PartySet)) {
	parties := r.fetchLeaderPair()
	countThrottledBytes := func() int64 {
		return r.CountThrottledBytes(parties.ListMembers()[0]) + r.CountThrottledBytes(parties.ListMembers()[1])
	}
	earlierCount := countThrottledBytes()
	causeOutage(parties)
	start := time.Now()
	r.waitForCatchUp(parties)
	r.recordDuration("catch_up", time.Since(start))
	r.holdFaultFor(0, r.profile.faultDuration/2)
	if countThrottledBytes() == earlierCount {
		r.t.Errorf("the limit of %d Mbit/s delayed nothing that %s received", r.profile.bandwidth, parties)
	}
}
