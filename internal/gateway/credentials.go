package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/platform/httpauth"
)

func newCertificateStore(configuration *config.Gateway) *httpauth.CertificateStore {
	return &httpauth.CertificateStore{CertificateFile: configuration.TLSCertificateFile, KeyFile: configuration.TLSKeyFile}
}

// reloadCredentials replaces the certificate, the tokens and the blinding secrets or, after an
// error, none. Connections and calls in progress continue.
func reloadCredentials(configuration *config.Gateway, certificates *httpauth.CertificateStore, handler *Handler) error {
	callerTokens, err := tokens.LoadSet(configuration)
	if err != nil {
		return err
	}
	secrets, err := config.LoadBlindingSecrets(configuration.BlindingSecretFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("blinding_secret_file: %w", err)
	}
	for _, known := range *handler.blindingSecrets.Load() {
		if !slices.ContainsFunc(secrets, func(secret config.BlindingSecret) bool { return secret.ID == known.ID }) {
			return fmt.Errorf("blinding_secret_file lacks the secret %s, without which a retry of its payouts gets no receipt", known.ID)
		}
	}
	useTokens, err := handler.callers.approvers.loadTokens()
	if err != nil {
		return err
	}
	if err := certificates.LoadCertificate(); err != nil {
		return err
	}
	for _, useToken := range useTokens {
		useToken()
	}
	handler.callers.setTokens(callerTokens)
	handler.blindingSecrets.Store(&secrets)
	return nil
}
