package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// buildEmptyChain returns blockCount empty blocks that extend parent, from firstView on.
func buildEmptyChain(s *simulation, parent *protocol.Block, firstView uint64, blockCount int) (chain []*protocol.Block) {
	for view := firstView; len(chain) < blockCount; view++ {
		parent = &protocol.Block{
			Version: parent.Version, Height: parent.Height + 1, View: view, ParentView: parent.View,
			Parent: parent.ComputeDigest(), TimestampMS: parent.TimestampMS,
		}
		s.checker.observeBlock(parent)
		chain = append(chain, parent)
	}
	return chain
}

// sendAttestedBlocks sends every stride-th block from its leader to the honest parties after delay.
func sendAttestedBlocks(s *simulation, faulty []*simHost, blocks []*protocol.Block, stride int, delay time.Duration) {
	for index := 0; index < len(blocks); index += stride {
		block, leader := blocks[index], GetLeader(blocks[index].View)
		data := (&Proposal{Signature: attestWithChecksum(leader, makeSubject(Notarize, block)), IsAttested: true, Block: block}).Marshal()
		s.scheduleAction(delay, func() {
			for _, to := range s.hosts {
				if !slices.Contains(faulty, to) {
					s.deliverLate(s.hosts[leader-1], to, data, 0)
				}
			}
		})
	}
}

// sendKeepalives keeps the claim of h in effect, although its peers get none of its other messages.
func sendKeepalives(h *simHost) {
	h.core.sendProbe(h.core.others)
	h.scheduleAction(keepaliveInterval, func() { sendKeepalives(h) })
}

// replaceProposals drops all proposals, and calls startTerm with the first one of each term.
func replaceProposals(faulty []*simHost, startTerm func(first *protocol.Block)) proposalRewriter {
	for _, h := range faulty {
		sendKeepalives(h)
	}
	var term uint64
	return func(_ *simHost, proposal *Proposal) *Proposal {
		if GetTerm(proposal.Block.View) > term {
			term = GetTerm(proposal.Block.View)
			startTerm(proposal.Block)
		}
		return nil
	}
}

// presendFullChain makes each leader send as many empty blocks at once as the voters keep.
func presendFullChain(s *simulation, faulty []*simHost) proposalRewriter {
	return replaceProposals(faulty, func(first *protocol.Block) {
		sendAttestedBlocks(s, faulty, buildEmptyChain(s, s.checker.blocks[first.Parent], first.View, slotWindow), 1, 0)
	})
}

// presendChainWithGaps sends every second empty block of both leaders at once, and one missing block in
// each releaseInterval. The first leader stops after releaseCount of those, at the parent of the second one's chain.
func presendChainWithGaps(releaseCount int) func(*simulation, []*simHost) proposalRewriter {
	const releaseInterval = 55 * time.Millisecond
	return func(s *simulation, faulty []*simHost) proposalRewriter {
		var secondChain []*protocol.Block
		return replaceProposals(faulty, func(first *protocol.Block) {
			chain, count := secondChain, protocol.PipelineDepth/2
			if chain == nil {
				chain, count = buildEmptyChain(s, s.checker.blocks[first.Parent], first.View, 2*releaseCount+protocol.PipelineDepth+2), releaseCount
				secondChain = buildEmptyChain(s, chain[2*count-1], MakeView(GetTerm(first.View)+1, 1), 2*protocol.PipelineDepth+2)
				sendAttestedBlocks(s, faulty, secondChain[1:protocol.PipelineDepth], 2, 0)
			}
			sendAttestedBlocks(s, faulty, chain[1:], 2, 0)
			for index := range count {
				sendAttestedBlocks(s, faulty, chain[2*index:][:1], 1, time.Duration(index)*releaseInterval)
			}
		})
	}
}

// The faulty parties vote only to the leader, so its pipeline is ahead of that of the voters, which wait for slow disks.
func TestHonestLeaderAheadOfItsVotersKeepsItsTerm(t *testing.T) {
	t.Parallel()
	s := startAttributableCluster(t, 30*time.Millisecond, 1)
	leader, term := getLeaders(s)[0], s.checker.counts.terms
	slowDisks([]*simHost{getLaterHost(leader, 1), getLaterHost(leader, 2)}, 200*time.Millisecond)
	measureLatencies(t, s, time.Second)
	faulty := []*simHost{getLaterHost(leader, 5), getLaterHost(leader, 6)}
	s.intercept = func(from, to *simHost, data []byte) bool {
		if !slices.Contains(faulty, from) {
			return true
		}
		probe, isProbe := mustParse(data).(*Probe)
		if isProbe {
			probe.TargetTerm = GetTerm(s.checker.highestView) + 1
			s.deliverLate(from, to, probe.Marshal(), 0)
		}
		return !isProbe && to == leader
	}
	if measureLatencies(t, s, 2*time.Second); s.checker.counts.terms != term {
		t.Errorf("the term is %d, expected %d", s.checker.counts.terms, term)
	}
}

// Large blocks may be parts of a backlog. All arrive before the envelope is ready, and keep the pipeline full.
func TestClaimDoesNotExcuseLargeBlocksThatOmitAnEnvelope(t *testing.T) {
	f, block := newAttributableFixture(t)
	var chain []*protocol.Block
	for ; len(chain) < 3*protocol.PipelineDepth; block = f.makeAttributableBlock(block.View+1, block) {
		ref := makeEnvelopeRef(len(chain))
		ref.Size = minLargeBlockBytes
		block.Envelopes = []protocol.EnvelopeRef{ref}
		chain = append(chain, block)
		f.receiveMessage(1, attestBlock(1, block))
	}
	f.waitingSince = f.now
	for index, block := range chain[:12] {
		f.now = f.now.Add(10 * time.Millisecond)
		for _, peer := range f.core.others.ListMembers() {
			probe := &Probe{TimestampUS: 1, Voting: true}
			if peer == 1 {
				probe.EchoesUS[0] = uint64(time.Second.Microseconds())
			}
			f.receiveMessage(peer, probe)
		}
		f.receiveMessage(1, makeCertificate(makeSubject(Notarize, block)))
		if index == 2 {
			f.expectTarget(0)
		}
	}
	f.expectTarget(2)
}
