package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

// appendEarlierBlock records a finalized block of the previous epoch, and returns the switch at it.
func (c *checker) appendEarlierBlock(block *protocol.Block) protocol.Switch {
	digest := c.observeBlock(block)
	c.chain = append(c.chain, digest)
	for _, kind := range []VoteKind{Notarize, Finalize} {
		c.checkCertifiable(Subject{Kind: kind, View: block.View, Digest: digest})
	}
	for _, ref := range block.Envelopes {
		c.ordered[getEnvelopeIndex(ref.Digest)] = true
	}
	return protocol.Switch{Height: block.Height, View: block.View, BlockDigest: digest}
}

// writePreviousEpoch starts the schedule at a switch. Three honest parties have its block,
// as the epoch proof shows. The others have any prefix of the chain, as a new member does.
func (s *schedule) writePreviousEpoch() {
	var blocks []protocol.FinalizedBlock
	var last protocol.Switch
	for view := MakeView(1+s.random.Uint64N(9), 1+s.random.Uint64N(9)); len(blocks) == 0 || s.drawBool(0.7); view++ {
		block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: last.Height + 1, View: view, ParentView: last.View, Parent: last.BlockDigest}
		last = s.checker.appendEarlierBlock(block)
		blocks = append(blocks, protocol.FinalizedBlock{Block: block})
	}
	previous := s.membership
	s.membership = protocol.Membership{Epoch: 1, Previous: &previous, Switch: last}
	s.epochID = s.membership.ComputeEpochID()
	holderCount := 0
	for _, index := range s.random.Perm(len(s.hosts)) {
		h := s.hosts[index]
		h.disk, h.backups = simDisk{records: [][]byte{CreateFirstStartRecord(&previous, h.id)}, blocks: slices.Clip(blocks[:s.random.IntN(len(blocks)+1)])}, nil
		h.takeBackup()
		if !s.adversary.parties.Contains(h.id) && holderCount < protocol.WeakQuorum {
			h.disk.blocks, holderCount = slices.Clip(blocks), holderCount+1
		}
	}
}

// checkEpochEnds requires that each of the hosts can cosign the last block of the epoch,
// although no store holds a descendant, or perhaps a certificate, of it.
func (s *schedule) checkEpochEnds(hosts []*simHost) {
	if !s.runUntil(2*progressTimeout, func() bool {
		return !slices.ContainsFunc(hosts, func(h *simHost) bool { return len(h.disk.blocks) < s.lastHeight })
	}) {
		report := fmt.Sprint("a party lacks the last block, of height ", s.lastHeight)
		for _, h := range hosts {
			report += fmt.Sprintf("\n%s has stored %d of %d blocks: %+v", h.id, len(h.disk.blocks), len(h.chain), h.core.GetStatus())
		}
		panic(report)
	}
}

func TestEpochSimulation(t *testing.T) {
	t.Parallel()
	for name, prepareSchedule := range map[string]func(*schedule){
		"End":   func(s *schedule) { s.lastHeight = 1 + s.random.IntN(30) },
		"Start": (*schedule).writePreviousEpoch,
	} {
		for offset := range getScheduleCount() / 5 {
			t.Run(fmt.Sprint(name, *firstSeed+offset), func(t *testing.T) {
				t.Parallel()
				defer func() {
					violation := recover()
					if cause, _ := violation.(error); violation != nil && !errors.Is(cause, errBeyondFaultBound) {
						t.Error(violation)
					}
				}()
				if s := newSchedule(*firstSeed + offset); s.checker.counts.upgrades == 0 {
					prepareSchedule(s)
					s.runFaults()
					s.checkProgress()
				}
			})
		}
	}
}
