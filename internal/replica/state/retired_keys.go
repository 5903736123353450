package state

import (
	"crypto/ed25519"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

// FindKeyOwner returns the ID of the submitter whose key is or was publicKey.
func (m *Machine) FindKeyOwner(publicKey ed25519.PublicKey) (id string, found bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.governanceState.FindKeyOwner(publicKey)
}

// FindRetiredKeyOutcome returns the refusals of an envelope that publicKey signed, if that is a
// revoked or rotated key of its submitter, and otherwise nil. No key becomes valid again, so they are
// final unless the envelope was applied earlier, which is known only until the envelope expires.
func (m *Machine) FindRetiredKeyOutcome(publicKey ed25519.PublicKey, envelope *protocol.Envelope) *Outcome {
	m.mutex.RLock()
	ownerID, hasOwner := m.governanceState.FindKeyOwner(publicKey)
	submitter := m.governanceState.GetSubmitter(ownerID)
	isUnapplied := envelope.NotAfterMS >= m.timestampMS && !m.applied.containsDigest(envelope.Digest)
	m.mutex.RUnlock()
	if !hasOwner || ownerID != envelope.SubmitterID || !isUnapplied {
		return nil
	}
	// The causes are those of applyRequests, so a party that has applied the envelope gives the same answer.
	var cause error
	switch {
	case !submitter.PublicKey.Equal(publicKey):
		cause = errNotAuthenticated
	case submitter.Revoked:
		cause = governance.ErrRevoked
	}
	if cause == nil || !envelope.VerifySignature(m.clusterID, publicKey) {
		return nil
	}
	return refuseRequests(len(envelope.Requests), cause)
}
