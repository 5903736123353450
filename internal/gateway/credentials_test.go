package gateway

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestReloadReplacesBothCredentialsOrNeither(t *testing.T) {
	const newToken = "a-token-after-the-reload"
	configuration, _ := writeCertificate(t)
	configuration.TokenFile = filepath.Join(t.TempDir(), "token")
	certificates, handler := &certificateStore{configuration: configuration}, NewHandler(echoSigner{}, testToken, nil)
	assert.RequireNoError(t, certificates.loadCertificate())
	tlsConfig, first := certificates.buildTLSConfig(), certificates.current.Load()
	key := assert.RequireValue(os.ReadFile(configuration.TLSKeyFile))
	for _, step := range []struct {
		token, key string
		isValid    bool
	}{{"", string(key), false}, {newToken, "", false}, {newToken, string(key), true}} {
		assert.RequireNoError(t, os.WriteFile(configuration.TokenFile, []byte(step.token), 0o600))
		assert.RequireNoError(t, os.WriteFile(configuration.TLSKeyFile, []byte(step.key), 0o600))
		err := reloadCredentials(certificates, handler)
		hasNewToken := handler.isAuthenticated(&http.Request{Header: http.Header{"Authorization": {"Bearer " + newToken}}})
		hasNewCertificate := assert.RequireValue(tlsConfig.GetCertificate(nil)) != first
		if (err == nil) != step.isValid || hasNewToken != step.isValid || hasNewCertificate != step.isValid {
			t.Errorf("error is %v, new token %t, new certificate %t, expected both to be %t", err, hasNewToken, hasNewCertificate, step.isValid)
		}
	}
}
