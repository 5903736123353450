package setup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/test/assert"
)

func TestSwitchedGatewayKeepsItsSettingsAndNoToken(t *testing.T) {
	directory, nextDirectory := t.TempDir(), t.TempDir()
	for _, path := range []string{directory, nextDirectory} {
		assert.RequireNoError(t, CreateSecrets(path, []config.Role{config.RoleSubmitter}, ""))
	}
	file := BuildGatewayFile(GatewayOptions{SubmitterID: "old", ListenAddress: "0.0.0.0:7400", TLSCertificateFile: "tls.crt", TLSKeyFile: "tls.key"})
	file.ScopedTokensFile = filepath.Join(t.TempDir(), "callers.toml")
	configPath, paths := GetConfigPath(directory, "gateway"), file.LocateCredentials(directory)
	assert.RequireNoError(t, config.CreateFile(configPath, config.MarshalTOML(file), config.PublicMode))
	assert.RequireNoError(t, CreateToken(directory))
	assert.RequireNoError(t, config.AppendScopedToken(paths.ScopedTokens, config.ScopedToken{Name: "shop"}, func([]byte) error { return nil }))
	readFile := func(path string) []byte { return assert.RequireValue(os.ReadFile(path)) }
	oldToken, oldSecret, nextSecretPath := readFile(paths.Token), readFile(paths.Secret), GetSecretPath(nextDirectory, config.RoleSubmitter)

	_, err := SwitchGateway(directory, "old", nextSecretPath)
	assert.CheckErrorText(t, err, "needs a new ID")
	_, err = SwitchGateway(directory, "new", paths.Secret)
	assert.CheckErrorText(t, err, "needs a new secret")
	retiredDirectory := assert.RequireValue(SwitchGateway(directory, "new", nextSecretPath))
	newToken := readFile(paths.Token)
	if repeated := assert.RequireValue(SwitchGateway(directory, "new", nextSecretPath)); repeated != "" || !bytes.Equal(newToken, readFile(paths.Token)) {
		t.Error("the repetition changed the gateway")
	}
	if scoped := assert.RequireValue(config.LoadFile(paths.ScopedTokens, config.ParseScopedTokens)); len(scoped) > 0 || bytes.Equal(oldToken, newToken) {
		t.Errorf("the gateway keeps its token or the scoped tokens %v", scoped)
	}
	file.SubmitterID = "new"
	if !bytes.Equal(readFile(configPath), config.MarshalTOML(file)) || !bytes.Equal(readFile(paths.Secret), readFile(nextSecretPath)) {
		t.Errorf("the gateway lacks the new secret, or its configuration is:\n%s", readFile(configPath))
	}
	if !bytes.Equal(readFile(GetSecretPath(retiredDirectory, config.RoleSubmitter)), oldSecret) {
		t.Error("the previous secret was not kept")
	}
}
