package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/config"
)

// certificateStore holds the certificate for new TLS connections.
type certificateStore struct {
	configuration *config.Gateway
	current       atomic.Pointer[tls.Certificate]
}

// loadCertificate does nothing if the configuration names no certificate.
func (s *certificateStore) loadCertificate() error {
	if s.configuration.TLSCertificateFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(s.configuration.TLSCertificateFile, s.configuration.TLSKeyFile)
	if err != nil {
		return fmt.Errorf("load tls_certificate_file and tls_key_file: %w", err)
	}
	// At the start there is no certificate to keep instead.
	if now, leaf := time.Now(), certificate.Leaf; s.current.Load() != nil && (now.Before(leaf.NotBefore) || now.After(leaf.NotAfter)) {
		return fmt.Errorf("tls_certificate_file is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	s.current.Store(&certificate)
	return nil
}

// buildTLSConfig returns nil if no certificate is loaded.
func (s *certificateStore) buildTLSConfig() *tls.Config {
	if s.current.Load() == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		// Small initial records would split each receipt into three writes.
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.current.Load(), nil },
	}
}

// reloadCredentials replaces the certificate, the token and the blinding secrets or, after an
// error, none. Connections and calls in progress continue.
func reloadCredentials(certificates *certificateStore, handler *Handler) error {
	token, err := config.LoadPrivateToken(certificates.configuration.TokenFile)
	if err != nil {
		return fmt.Errorf("token_file: %w", err)
	}
	secrets, err := config.LoadBlindingSecrets(certificates.configuration.BlindingSecretFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("blinding_secret_file: %w", err)
	}
	for _, known := range *handler.blindingSecrets.Load() {
		if !slices.ContainsFunc(secrets, func(secret config.BlindingSecret) bool { return secret.ID == known.ID }) {
			return fmt.Errorf("blinding_secret_file lacks the secret %s, without which a retry of its payouts gets no receipt", known.ID)
		}
	}
	if err := certificates.loadCertificate(); err != nil {
		return err
	}
	handler.setToken(token)
	handler.blindingSecrets.Store(&secrets)
	return nil
}
