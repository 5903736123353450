package state_test

import (
	"runtime"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/state"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// A replica holds an envelope that it does not admit for a while, and charges
// only its encoded size. A key range is far larger once it is expanded.
func TestDecidedProposalIsNotRetained(t *testing.T) {
	n := newNode(t)
	proposal := n.propose(governance.FreezeKeys([]string{"key-{0..99999}"}))
	checkOutcome(t, n.apply(n.wrapProposal(proposal, protocol.WeakQuorum))[0], 0, "rejected")
	var replays []*state.Prepared
	before := measureHeapBytes()
	for range 10 {
		replays = append(replays, n.prepare(n.wrapProposal(proposal, protocol.WeakQuorum)))
	}
	if growth := measureHeapBytes() - before; growth > 4<<20 {
		t.Errorf("%d replays retain %d bytes, expected at most 4 MiB", len(replays), growth)
	}
	n.timestampMS++
	checkOutcome(t, n.applyPrepared(replays[0])[0], 0, "rejected")
}
