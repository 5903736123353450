package heartbeat

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/test/assert"
)

func TestLastHeartbeatDecidesWhoIsAJoiner(t *testing.T) {
	exchange := New(1, nil)
	var streams [protocol.PartyCount + 1]stream
	for step, test := range []struct {
		peer          protocol.PartyID
		unindexedSize uint64
		expected      protocol.PartySet
	}{{2, 9, protocol.NewPartySet(2)}, {3, 0, protocol.NewPartySet(2)}, {3, 9, protocol.NewPartySet(2, 3)}, {2, 0, protocol.NewPartySet(3)}} {
		exchange.recordHeartbeat(test.peer, &streams[test.peer], &wire.Heartbeat{UnindexedSize: test.unindexedSize}, time.Unix(int64(100*step), 0))
		if actual := exchange.GetJoiners(); actual != test.expected {
			t.Errorf("step %d: the joiners are %s, expected %s", step, actual, test.expected)
		}
	}
}

func TestObservesRestartDuplicateClockAndTimeout(t *testing.T) {
	exchange, now := New(1, nil), time.UnixMilli(1_000_000)
	var streams [2]stream
	for step, test := range []struct {
		instanceID   uint64
		isDuplicated bool
	}{{0, false}, {1, false}, {0, true}, {1, true}, {1, true}, {1, true}, {1, false}} {
		now = now.Add(health.ReportInterval)
		exchange.recordHeartbeat(2, &streams[test.instanceID], &wire.Heartbeat{InstanceId: test.instanceID, ClockMs: now.UnixMilli() + 8000}, now)
		if actual := exchange.ObserveParties(now)[1]; !actual.IsReachable || actual.IsDuplicated != test.isDuplicated || actual.ClockOffset != 8*time.Second {
			t.Fatalf("step %d: observation is %+v, expected IsDuplicated %t and ClockOffset 8s", step, actual, test.isDuplicated)
		}
	}
	if exchange.ObserveParties(now.Add(receiveTimeout + time.Millisecond))[1].IsReachable {
		t.Fatal("the party is reachable after receiveTimeout")
	}
}

func TestAppliedBlocksThatAreNotDurableAreNoProgress(t *testing.T) {
	exchange := New(1, nil)
	exchange.MarkDurable(1)
	exchange.heightChangedAt = time.Now().Add(-2 * stallTimeout)
	exchange.AddHead(2, 10, [32]byte{})
	exchange.MarkDurable(1)
	if !exchange.buildHeartbeat(time.Now()).Stalled {
		t.Error("the party is not stalled although block 2 is only applied")
	}
	markedAt := time.Now()
	exchange.MarkDurable(2)
	if exchange.buildHeartbeat(markedAt).Stalled {
		t.Error("the party is stalled although block 2 has become durable")
	}
}

func TestBlockTimeAheadOfClockIsReported(t *testing.T) {
	exchange, now := New(1, nil), time.Now()
	for lead, expected := range map[time.Duration]status.Cause{2 * protocol.MaxClockSkew: "", time.Hour: status.CauseFutureBlock} {
		exchange.sendHeartbeats(LocalState{IsReady: true, SignerCount: 1, BlockTimestampMS: now.Add(lead).UnixMilli()}, now)
		if actual := exchange.ObserveParties(now).Diagnose().FindProblem(1).Cause; actual != expected {
			t.Errorf("the cause with a block time %s ahead is %q, expected %q", lead, actual, expected)
		}
	}
}

func TestReplicaStopsOnceThreePartiesHaveUnknownRules(t *testing.T) {
	exchange, now := New(1, nil), time.Now()
	exchange.beginEpoch(now)
	receiveNewerRules := func(parties ...protocol.PartyID) {
		for _, party := range parties {
			exchange.recordHeartbeat(party, new(stream), &wire.Heartbeat{RulesVersion: protocol.MaxBlockVersion + 1}, now)
		}
		exchange.checkOwnRules(now)
	}
	receiveNewerRules(2, 3, 4) // These may be of the previous epoch.
	now = now.Add(receiveTimeout + time.Millisecond)
	receiveNewerRules(2, 3)
	if len(exchange.failure) > 0 {
		t.Fatalf("two parties stopped the replica: %v", <-exchange.failure)
	}
	receiveNewerRules(4)
	if len(exchange.failure) == 0 {
		t.Fatal("the replica goes on after three parties have reported unknown rules")
	}
	assert.CheckErrorText(t, exchange.WaitForFailure(t.Context()), "this replica is too old")
}

func TestPartyThatOmitsItsRulesIsOutdatedAfterAnActivation(t *testing.T) {
	exchange, now := New(1, nil), time.Now()
	receive := func(parties protocol.PartySet, rulesVersion, supportedVersion uint32) {
		for _, party := range parties.ListMembers() {
			heartbeat := &wire.Heartbeat{ClockMs: now.UnixMilli(), RulesVersion: rulesVersion, SupportedRulesVersion: supportedVersion}
			exchange.recordHeartbeat(party, new(stream), heartbeat, now)
		}
	}
	receive(protocol.NewPartySet(5, 6, 7), 0, 0)
	receive(protocol.NewPartySet(2, 3, 4), protocol.BlockVersion4, protocol.MaxBlockVersion)
	assert.CheckErrorText(t, exchange.ObserveParties(now).CheckRulesSupport(protocol.MaxBlockVersion), "too old or unreachable: party-5, party-6, party-7")
	receive(protocol.NewPartySet(5), protocol.BlockVersion4, protocol.MaxBlockVersion)
	assert.RequireNoError(t, exchange.ObserveParties(now).CheckRulesSupport(protocol.MaxBlockVersion))

	for _, party := range []protocol.PartyID{2, 3, 4} {
		receive(protocol.NewPartySet(party), protocol.MaxBlockVersion, protocol.MaxBlockVersion)
		if isOutdated := exchange.ObserveParties(now).Diagnose().FindProblem(7).Cause == status.CauseOutdated; isOutdated != (party == 4) || isOutdated != exchange.IsOutdated(7) {
			t.Errorf("party-7 is outdated once %d parties report the new rules: %t", party-1, isOutdated)
		}
	}
	receive(protocol.NewPartySet(7), 0, protocol.MaxBlockVersion)
	if exchange.IsOutdated(7) {
		t.Error("party-7 is outdated after its upgrade")
	}
}

func TestIndexingReplicaDelaysOnlyTheActivation(t *testing.T) {
	indexing, exchange, now := New(5, nil), New(1, nil), time.Now()
	indexing.local.IsIndexingOldUUIDs = true
	exchange.recordHeartbeat(5, new(stream), indexing.buildHeartbeat(now), now)
	for _, party := range []protocol.PartyID{2, 3, 4} {
		exchange.recordHeartbeat(party, new(stream), &wire.Heartbeat{ClockMs: now.UnixMilli(), RulesVersion: protocol.BlockVersion6, SupportedRulesVersion: protocol.BlockVersion6}, now)
	}
	assert.CheckErrorText(t, exchange.ObserveParties(now).CheckRulesSupport(protocol.BlockVersion6), "party-5, party-6, party-7")
	assert.RequireNoError(t, exchange.ObserveParties(now).CheckRulesSupport(protocol.BlockVersion5))
	// The peers refuse an outdated replica the entries that its index needs. One that replays hears no heartbeat.
	if exchange.IsOutdated(5) {
		t.Error("a replica that is indexing counts as too old for the active rules")
	}
}
