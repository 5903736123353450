package state

import "github.com/purlane/custody/internal/protocol"

// ListGrantedPublicKeys is FindGrantedKey for the requests at positions of envelope. It returns
// their concatenated public keys, or nil unless all are granted.
func (m *Machine) ListGrantedPublicKeys(envelope *protocol.Envelope, positions []uint32) []byte {
	publicKeys := make([]byte, 0, 32*len(positions))
	numbers := m.table.FindAll(len(positions), func(i int) []byte { return envelope.Requests[positions[i]].KeyID })
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	submitter := m.governanceState.GetSubmitter(envelope.SubmitterID)
	for _, number := range numbers {
		if submitter == nil || m.governanceState.CheckAccess(submitter, number) != nil {
			return nil
		}
		publicKey := m.table.GetPublicKey(number)
		publicKeys = append(publicKeys, publicKey[:]...)
	}
	return publicKeys
}
