package dkg_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
)

// auditLog audits log, and then a key activation for every key of activations.
func auditLog(log []dkgtest.Record, activations []dkg.Activation) error {
	auditor := dkg.NewAuditor(identities.Genesis)
	for _, record := range log {
		if err := auditor.Observe(record.Entry); err != nil {
			return err
		}
	}
	for _, activation := range activations {
		if logKey, found := auditor.GetLogKey(); activation.IsLogKey && (!found || logKey != activation.Keys[0].PublicKey) {
			return errors.New("log key is missing or different")
		}
		for i, keyID := range activation.KeyIDs {
			if err := auditor.VerifyActivation(keyID, activation.Keys[i].PublicKey); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestAuditorRejectsUnsupportedKeys(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	c.RunParties(allParties)
	if err := auditLog(c.Log, c.Activations); err != nil {
		t.Fatal(err)
	}
	activationIndex := len(c.Log) - 2 // A late acknowledgement follows it.
	for i, record := range c.Log[:activationIndex+1] {
		if entryType := dkg.EntryType(record.Entry[0]); entryType != dkg.TypeSelection && auditLog(slices.Delete(slices.Clone(c.Log), i, i+1), c.Activations) == nil {
			t.Errorf("log without entry %d (%v) is accepted", i, entryType)
		}
	}
	const holdersOffset = 20
	for name, changeEntry := range map[string]func([]byte){
		"five holders":       func(entry []byte) { entry[holdersOffset] &^= 1 },
		"another public key": func(entry []byte) { entry[len(entry)-1] ^= 1 },
	} {
		log := slices.Clone(c.Log)
		log[activationIndex].Entry = slices.Clone(log[activationIndex].Entry)
		changeEntry(log[activationIndex].Entry)
		if auditLog(log, nil) == nil {
			t.Errorf("activation with %s is accepted", name)
		}
	}
	if auditLog(c.Log, append(c.Activations, c.Activations[1])) == nil {
		t.Error("a second activation of one key ID is accepted")
	}
	slices.Reverse(c.Activations[1].Keys)
	if auditLog(c.Log, c.Activations) == nil {
		t.Error("an activation with the public key of another key ID is accepted")
	}
}
