package consensus

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

// A power loss can leave the proof of epoch 1 beside a vote log of epoch 0.
func TestVoteLogOfEarlierEpochKeepsRecoveryFlags(t *testing.T) {
	earlier := new(protocol.Membership)
	current := &protocol.Membership{Epoch: 1, Previous: earlier}
	fresh, stale := CreateFirstStartRecord(earlier, 1), encodeRecovery(earlier.ComputeEpochID(), 1, durableRecovery{stale: true})
	for name, test := range map[string]struct {
		records           [][]byte
		isStale, isForced bool
	}{
		"Stale":              {[][]byte{fresh, stale}, true, false},
		"ForcedAfterSwitch":  {[][]byte{stale, CreateForceRecord(current, 1)}, true, true},
		"ForcedBeforeSwitch": {[][]byte{stale, CreateForceRecord(earlier, 1)}, true, true},
		"ForcedOnEmptyDisk":  {[][]byte{CreateForceRecord(earlier, 1)}, true, true},
		"ForcedAndResumed":   {[][]byte{stale, CreateForceRecord(earlier, 1), fresh}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Membership: current, Self: 1, Payloads: new(fixture)}
			core, err := newCore(config, current.ComputeEpochID(), checksumScheme{}, productionLimits, Stored{Records: test.records}, simEpoch)
			if err != nil {
				t.Fatal(err)
			}
			if r := core.recovery; r.stale != test.isStale || r.forced != test.isForced {
				t.Errorf("stale is %t and forced is %t, expected %t and %t", r.stale, r.forced, test.isStale, test.isForced)
			}
		})
	}
}
