package transport

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"
)

// Instance is what a dialer on LaneClient states about its Identity, in the certificate of each connection.
// It lets a listener distinguish and order the clients that share a key.
type Instance struct {
	// ID is the same for all connections of an Identity. It is empty if the dialer states none.
	ID string
	// StartTime is when the Identity was created, in Unix nanoseconds of the dialer's clock.
	StartTime int64
	// ClockLag is how far the dialer's clock was behind the listener's during the handshake, or 0 if unknown.
	// It includes the duration of the handshake, and up to a second of truncation.
	ClockLag time.Duration
}

// createCertificate states the Instance of i at the wall clock time now, when i has the given monotonic age.
func (i *Identity) createCertificate(now time.Time, age time.Duration) (tls.Certificate, error) {
	// The start time follows a step of the wall clock. Rounding keeps it identical in all certificates between two steps.
	clockStep := (now.Round(0).Sub(i.startTime) - age).Round(time.Second)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: i.instanceID}, SerialNumber: big.NewInt(max(i.startTime.Add(clockStep).UnixNano(), 1)), NotBefore: now,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, i.privateKey.Public(), i.privateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: i.privateKey}, nil
}

func readInstance(certificate *x509.Certificate) Instance {
	instance := Instance{ID: certificate.Subject.CommonName, StartTime: certificate.SerialNumber.Int64()}
	if !certificate.NotBefore.IsZero() {
		instance.ClockLag = time.Since(certificate.NotBefore)
	}
	return instance
}
