package setup

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/test/assert"
)

func TestOnlyASuccessorsSignerDefaultsToAdminListener(t *testing.T) {
	_, _, genesis := createParties(t)
	current := genesis.GetParty(7)
	for name, test := range map[string]struct {
		address          string
		hasNewReplicaKey bool
		expected         string
	}{
		"a successor":           {"successor.example:7480", true, "127.0.0.1:7483"},
		"a refresh":             {current.Address, false, ""},
		"a refresh with a move": {"moved.example:7410", false, ""},
		"a rotation":            {current.Address, true, ""},
	} {
		directory, descriptor := createParty(t, genesis.Origin, 7)
		descriptor.Address = test.address
		if !test.hasNewReplicaKey {
			descriptor.ReplicaKey, descriptor.CosignerKey = current.ReplicaKey, current.CosignerKey
		}
		files := assert.RequireValue(JoinParty(directory, genesis, descriptor, PartyOptions{Roles: []config.Role{config.RoleSigner}}))
		if actual := files.Signer.AdminListenAddress; actual != test.expected {
			t.Errorf("%s: admin_listen_address is %q, expected %q", name, actual, test.expected)
		}
	}
}

// The party keeps its signer's machine, where the current signer has the default admin port.
func TestSecondSignerOfARelocatedReplicaAvoidsTheAdminPort(t *testing.T) {
	_, _, genesis := createParties(t)
	_, port, err := net.SplitHostPort(genesis.GetParty(7).Address)
	assert.RequireNoError(t, err)
	directory, descriptor := createParty(t, genesis.Origin, 7)
	descriptor.Address = net.JoinHostPort("new-host.example", port)
	nextDirectory := filepath.Join(t.TempDir(), nextDirectoryName)
	assert.RequireNoError(t, os.Rename(directory, nextDirectory))
	files := assert.RequireValue(JoinParty(nextDirectory, genesis, descriptor, PartyOptions{Roles: []config.Role{config.RoleSigner}}))
	if address := files.Signer.AdminListenAddress; address != "" {
		t.Errorf("admin_listen_address is %q, expected none", address)
	}
}
