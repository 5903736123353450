package state

// IsGranted reports whether FindGrantedKey finds the key with the given ID.
func (m *Machine) IsGranted(submitterID string, keyID []byte) bool {
	key, found := m.FindGrantedKey(submitterID, keyID)
	return found && key.ID == string(keyID)
}
