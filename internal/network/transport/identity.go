package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"time"
)

// Identity is an Ed25519 key in a self-signed certificate. Peers authenticate only
// the key. The other fields of the certificate carry an Instance.
type Identity struct {
	// Connect opens each socket of Dial. It uses TCP, unless a test on a virtual clock replaces it.
	Connect Connector

	privateKey  ed25519.PrivateKey
	instanceID  string
	startTime   time.Time
	certificate tls.Certificate
	// measureRoundTrip is replaced by tests, to use stripes on the loopback interface.
	measureRoundTrip func(*socket) time.Duration
	// BindToEpoch sets these.
	serverName string
	onRefusal  func(ctx context.Context, address string)
}

// NewIdentity returns the TLS identity of privateKey.
func NewIdentity(privateKey ed25519.PrivateKey) (*Identity, error) {
	identity := &Identity{
		Connect: connectTCP, privateKey: privateKey, instanceID: rand.Text(), startTime: time.Now(),
		measureRoundTrip: func(s *socket) time.Duration { return s.getSendState().minRoundTrip },
	}
	var err error
	if identity.certificate, err = identity.createCertificate(identity.startTime, 0); err != nil {
		return nil, err
	}
	return identity, nil
}

// Authorizer reports whether the holder of peerKey may use lane.
type Authorizer func(lane Lane, peerKey ed25519.PublicKey) bool

// newTLSConfig returns a configuration for both clients and servers. TLS itself
// verifies that the peer holds the key that authorize is given.
func (i *Identity) newTLSConfig(offered []Lane, authorize Authorizer) *tls.Config {
	config := &tls.Config{
		ServerName:                  i.serverName,
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{i.certificate},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection pins the key instead of building a chain.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			lane := Lane(state.NegotiatedProtocol)
			if lane == "" {
				return errors.New("peer negotiated no lane")
			}
			peerKey, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !ok {
				return errors.New("peer's certificate has no Ed25519 key")
			}
			if !authorize(lane, peerKey) {
				return fmt.Errorf("peer's key %x is not authorized for %s", []byte(peerKey), lane)
			}
			return nil
		},
	}
	if offered[0] == LaneClient {
		// Only a dialer calls this. Each of its certificates states the current time.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			now := time.Now()
			certificate, err := i.createCertificate(now, now.Sub(i.startTime))
			return &certificate, err
		}
	}
	for _, lane := range offered {
		config.NextProtos = append(config.NextProtos, string(lane))
	}
	return config
}
