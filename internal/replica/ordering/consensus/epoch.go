package consensus

import (
	"bytes"

	"github.com/purlane/custody/internal/protocol"
)

// enterEpoch takes the last block of the previous epoch as finalized. No certificate
// of an earlier epoch is used. In epoch 0, last is zero and nothing changes.
func (c *Core) enterEpoch(last protocol.Switch) {
	c.base = Subject{Kind: Finalize, View: last.View, Digest: last.BlockDigest}
	c.certifiedView, c.finalizedView = last.View, last.View
	c.chain.addFinalization(&Certificate{Subject: c.base}, c.limits.blockWindow)
}

// inheritRecovery skips recovery if previous has rejoined. No earlier incarnation can
// then have voted in this epoch: previous has stored a block that was finalized after
// its start, and no party stores a block above the switch in the earlier epoch.
func (c *Core) inheritRecovery(previous *Core) {
	if previous == nil || !previous.recovery.rejoined || c.recovery.stale {
		return
	}
	c.recovery.rejoined, c.recovery.quorumAt, c.recovery.catchUpView = true, 0, c.base.View
	c.recovery.confirmed = true // Five parties have cosigned the switch block.
	// The record of the rejoin may not have been written.
	c.recovery.uncertain, c.recovery.forced = false, false
	c.timing.roundTrip = previous.timing.roundTrip
}

// convertVoteLog returns the first records of the epoch of membership, and true, if
// records are of an earlier epoch. They keep only the stale, uncertain and forced flags.
func convertVoteLog(membership *protocol.Membership, self protocol.PartyID, records [][]byte) ([][]byte, bool) {
	for earlier := membership.Previous; earlier != nil && len(records) > 0; earlier = earlier.Previous {
		owner := startOwnedRecord(recordRecovery, earlier.ComputeEpochID(), self)[1:]
		earlierForce, currentForce := CreateForceRecord(earlier, self), CreateForceRecord(membership, self)
		state := durableRecovery{stale: true}
		var isFound, isForced bool
		for _, record := range records {
			// No version differs in the fields that are compared or read here.
			unversioned := record[min(1, len(record)):]
			switch {
			case len(unversioned) > len(owner) && bytes.HasPrefix(unversioned, owner):
				state.setFlags(unversioned[len(owner)])
				isFound, isForced = true, false
			case bytes.Equal(unversioned, earlierForce[1:]):
				isFound, isForced = true, true
			case bytes.Equal(unversioned, currentForce[1:]):
				isForced = true
			}
		}
		if isFound {
			converted := [][]byte{encodeRecovery(membership.ComputeEpochID(), self, state)}
			if isForced {
				converted = append(converted, currentForce)
			}
			return converted, true
		}
	}
	return records, false
}
