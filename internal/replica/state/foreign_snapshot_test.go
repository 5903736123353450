package state_test

import (
	"testing"

	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/state"
)

func TestOnlyAnotherClustersSnapshotIsMismatched(t *testing.T) {
	snapshot := newReadyNode(t).MarshalSnapshot().Root
	if state.HasClusterMismatch(identities.Genesis, snapshot) {
		t.Error("IsForeignSnapshot is true for the snapshot's own genesis, expected false")
	}
	if !state.HasClusterMismatch(protocoltest.NewCluster("other.test").Genesis, snapshot) {
		t.Error("IsForeignSnapshot is false for the genesis of other.test, expected true")
	}
}
