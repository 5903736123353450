package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/test/assert"
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestRunRefusesAllInterfacesWithoutTLS(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		err := Run(t.Context(), &config.Gateway{Token: testToken, ListenAddress: address}, discardLogger)
		if err == nil || !strings.Contains(err.Error(), "tls_certificate_file") {
			t.Errorf("%q: got error %v, expected one that names tls_certificate_file", address, err)
		}
	}
}

// writeCertificate stores httptest's certificate for 127.0.0.1 in files.
func writeCertificate(t *testing.T) (*config.Gateway, *x509.CertPool) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	assert.RequireNoError(t, err)
	configuration := &config.Gateway{TLSCertificateFile: filepath.Join(t.TempDir(), "certificate.pem"), TLSKeyFile: filepath.Join(t.TempDir(), "key.pem")}
	assert.RequireNoError(t, os.WriteFile(configuration.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	assert.RequireNoError(t, os.WriteFile(configuration.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	return configuration, roots
}

func TestShutdownFinishesACallOverTLS(t *testing.T) {
	configuration, roots := writeCertificate(t)
	certificates := &certificateStore{configuration: configuration}
	assert.RequireNoError(t, certificates.loadCertificate())
	listener, err := openListener("127.0.0.1:0", true)
	assert.RequireNoError(t, err)
	observed := &observedListener{listener, make(chan struct{}, 2)}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	handler := NewHandler(echoSigner{onCall: func() {
		cancel()
		<-observed.closed
		time.Sleep(50 * time.Millisecond) // Lets an abrupt shutdown close the connection.
	}}, testToken, nil)
	stopped := make(chan error)
	go func() { stopped <- serveAPI(ctx, observed, certificates.buildTLSConfig(), handler, discardLogger) }()

	url := "https://" + listener.Addr().String()
	if _, err := gatewayclient.New(url, testToken).GetReceipt(t.Context(), "a"); err == nil {
		t.Fatal("a client without the root certificate was served")
	}
	caller := gatewayclient.NewWithTLS(url, testToken, &tls.Config{RootCAs: roots})
	defer caller.Close()
	_, err = caller.GetReceipt(t.Context(), "a")
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, <-stopped)
}

type observedListener struct {
	net.Listener
	closed chan struct{}
}

func (l *observedListener) Close() error {
	l.closed <- struct{}{}
	return l.Listener.Close()
}
