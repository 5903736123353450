package mempool

import "github.com/purlane/custody/internal/protocol"

// activations holds the block version of each held envelope that activates one.
type activations struct {
	getVersion func(*protocol.Envelope) uint8
	versions   map[protocol.Digest]uint8
}

func (a *activations) recordEnvelope(envelope *protocol.Envelope) {
	if envelope.Kind != protocol.KindGovernance {
		return
	}
	if version := a.getVersion(envelope); version != 0 {
		a.versions[envelope.Digest] = version
	}
}

// FindActivatedVersion implements consensus.Payloads. A leader that proposes an activation
// before it holds it gives its block too low a version, and the next leader proposes it again.
func (c *Core) FindActivatedVersion(refs []protocol.EnvelopeRef) (version uint8) {
	if len(c.activations.versions) == 0 {
		return 0
	}
	for _, ref := range refs {
		version = max(version, c.activations.versions[ref.Digest])
	}
	return version
}
