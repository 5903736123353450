package gateway

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

func TestReloadReplacesBothCredentialsOrNeither(t *testing.T) {
	const newToken = "a-token-after-the-reload"
	configuration, _ := writeCertificate(t)
	configuration.TokenFile = filepath.Join(t.TempDir(), "token")
	certificates, handler := newCertificateStore(configuration), NewHandler(echoSigner{}, testToken, nil)
	assert.RequireNoError(t, certificates.LoadCertificate())
	tlsConfig, first := certificates.BuildTLSConfig(), certificates.GetCertificate()
	key := assert.RequireValue(os.ReadFile(configuration.TLSKeyFile))
	for _, step := range []struct {
		token, key string
		isValid    bool
	}{{"", string(key), false}, {newToken, "", false}, {newToken, string(key), true}} {
		assert.RequireNoError(t, os.WriteFile(configuration.TokenFile, []byte(step.token), 0o600))
		assert.RequireNoError(t, os.WriteFile(configuration.TLSKeyFile, []byte(step.key), 0o600))
		err := reloadCredentials(configuration, certificates, handler)
		_, problem := handler.callers.authenticateCaller(http.Header{"Authorization": {"Bearer " + newToken}}, time.Now())
		hasNewToken := problem == nil
		hasNewCertificate := assert.RequireValue(tlsConfig.GetCertificate(nil)) != first
		if (err == nil) != step.isValid || hasNewToken != step.isValid || hasNewCertificate != step.isValid {
			t.Errorf("error is %v, new token %t, new certificate %t, expected both to be %t", err, hasNewToken, hasNewCertificate, step.isValid)
		}
	}
}

func TestReloadRefusesACertificateOutsideItsValidity(t *testing.T) {
	configuration, _ := writeCertificate(t)
	certificates := newCertificateStore(configuration)
	assert.RequireNoError(t, certificates.LoadCertificate())
	first := certificates.GetCertificate()
	signer := first.PrivateKey.(crypto.Signer)
	for _, offset := range []time.Duration{-2 * time.Hour, time.Hour} {
		template := &x509.Certificate{NotBefore: time.Now().Add(offset), NotAfter: time.Now().Add(offset + time.Hour)}
		encoded := assert.RequireValue(x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer))
		assert.RequireNoError(t, os.WriteFile(configuration.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
		assert.CheckErrorText(t, certificates.LoadCertificate(), "is valid only from")
		if certificates.GetCertificate() != first {
			t.Errorf("a certificate that starts at an offset of %s is in use", offset)
		}
	}
}
