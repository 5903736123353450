package setup

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/test/assert"
)

func TestNextSecretKeepsTheGroupAccessOfItsPredecessor(t *testing.T) {
	directory, roles := t.TempDir(), []config.Role{config.RoleReplica, config.RoleSigner}
	assert.RequireNoError(t, CreateSecrets(directory, roles, ""))
	serviceGroup := os.Getegid()
	if os.Geteuid() == 0 {
		serviceGroup = 65534
	}
	assert.RequireNoError(t, os.Chown(GetSecretPath(directory, config.RoleReplica), -1, serviceGroup))
	assert.RequireNoError(t, os.Chmod(GetSecretPath(directory, config.RoleReplica), 0o640))
	for _, name := range []string{"next", "other"} {
		assert.RequireNoError(t, CreateSecrets(filepath.Join(directory, name), roles, ""))
	}
	for path, expectedMode := range map[string]fs.FileMode{"next/replica.key": 0o640, "next/signer.key": 0o600, "other/replica.key": 0o600} {
		info := assert.RequireValue(os.Stat(filepath.Join(directory, path)))
		if group := int(info.Sys().(*syscall.Stat_t).Gid); info.Mode() != expectedMode || expectedMode == 0o640 && group != serviceGroup {
			t.Errorf("%s has mode %v and group %d, expected mode %v", path, info.Mode(), group, expectedMode)
		}
	}
}

func TestSecretsInANewDirectorySurviveAPowerLoss(t *testing.T) {
	disk := durabletest.NewDisk(t, 0)
	directory := filepath.Join(disk.Directory, "party", "next")
	assert.RequireNoError(t, CreateSecrets(directory, []config.Role{config.RoleSigner}, ""))
	disk.Restart(durabletest.LoseAllWrites)
	if _, err := os.Stat(GetSecretPath(directory, config.RoleSigner)); err != nil {
		t.Errorf("after a power loss, the secret has the error %v", err)
	}
}
