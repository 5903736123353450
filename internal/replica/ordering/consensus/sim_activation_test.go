package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// submitActivation sends parties an envelope that activates the newest block version.
// Every governance envelope of a simulation is such an activation.
func (s *simulation) submitActivation(parties protocol.PartySet, spread time.Duration) int {
	index := s.submitEnvelopeTo(parties, "", spread)
	s.envelopes[index].Kind = protocol.KindGovernance
	return index
}

// getActivatedVersion lets a host that is Byzantine or outdated propose an activation in a
// block of its parent's version, and vote for such a block.
func (h *simHost) getActivatedVersion(*protocol.Envelope) uint8 {
	if h.ignoresActivations {
		return 0
	}
	return protocol.MaxBlockVersion
}

// getExpectedVersions returns the versions that an honest party may give to block. A leader
// may propose an envelope that it does not hold, and then cannot know of an activation.
func (s *simulation) getExpectedVersions(parent, block *protocol.Block, isLeader bool) []uint8 {
	inherited := max(parent.Version, protocol.MinProposedBlockVersion)
	for _, ref := range block.Envelopes {
		if index := getEnvelopeIndex(ref.Digest); index >= len(s.envelopes) || s.envelopes[index].Kind != protocol.KindGovernance {
			continue
		}
		if isLeader {
			return []uint8{protocol.MaxBlockVersion, inherited}
		}
		return []uint8{protocol.MaxBlockVersion}
	}
	return []uint8{inherited}
}
