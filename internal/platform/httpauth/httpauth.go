// Package httpauth has what the servers and clients of a bearer token share. A token
// travels only over TLS, or to a loopback address.
package httpauth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// TokenHash is the SHA-256 of a token. The time to compare two reveals neither a token's content nor its length.
type TokenHash [sha256.Size]byte

// HashToken needs no salt, because a token is random.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// HashBearerToken returns the zero value, which no token has, for a header without a bearer token.
func HashBearerToken(header http.Header) TokenHash {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return TokenHash{}
	}
	return HashToken(token)
}

// CertificateStore holds a server's certificate for new TLS connections.
type CertificateStore struct {
	// CertificateFile and KeyFile are both empty for a server without TLS.
	CertificateFile, KeyFile string

	current atomic.Pointer[tls.Certificate]
}

// LoadCertificate reads the files. After an error the previous certificate stays in use.
func (s *CertificateStore) LoadCertificate() error {
	if s.CertificateFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(s.CertificateFile, s.KeyFile)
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

// GetCertificate returns nil if no certificate is loaded.
func (s *CertificateStore) GetCertificate() *tls.Certificate { return s.current.Load() }

// BuildTLSConfig returns nil if no certificate is loaded.
func (s *CertificateStore) BuildTLSConfig() *tls.Config {
	if s.GetCertificate() == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		// Small initial records would split each receipt into three writes.
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.GetCertificate(), nil },
	}
}

// ResolveListenAddress refuses an address beyond loopback for a server without TLS.
func ResolveListenAddress(address string, hasTLS bool) (string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", fmt.Errorf("listen_address: %w", err)
	}
	if !hasTLS && !resolved.IP.IsLoopback() {
		return "", fmt.Errorf("listen_address %q is not a loopback address, so the bearer token would be sent unencrypted: set tls_certificate_file and tls_key_file", address)
	}
	return resolved.String(), nil
}

// CheckURL returns an error unless a token can be sent to serverURL without exposing it on a network.
func CheckURL(serverName, serverURL string) error {
	parsed, err := url.Parse(serverURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("%s URL %q must start with http:// or https:// and a host", serverName, serverURL)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("%s host %q is not a loopback address, so http would send the token unencrypted; use https", serverName, host)
	}
	return nil
}

// LoadClientConfig trusts the PEM certificates in caFile. For an empty caFile it returns nil, which trusts the system's.
func LoadClientConfig(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s has no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}
