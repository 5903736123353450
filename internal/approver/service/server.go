package service

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/internal/platform/process"
)

const (
	maxHeaderSize = 16 << 10
	// A gateway has given up on a call before these timeouts.
	readTimeout  = 10 * time.Second
	writeTimeout = 20 * time.Second
)

// reloader reads the files that SIGHUP reloads.
type reloader struct {
	handler      *handler
	certificates *httpauth.CertificateStore
	// mutex orders the first load and the reloads.
	mutex                sync.Mutex
	rowCount, hasFailure prometheus.Gauge
}

func newReloader(h *handler, metrics prometheus.Registerer) *reloader {
	factory := promauto.With(metrics)
	return &reloader{
		handler:      h,
		certificates: &httpauth.CertificateStore{CertificateFile: h.configuration.TLSCertificateFile, KeyFile: h.configuration.TLSKeyFile},
		rowCount:     factory.NewGauge(prometheus.GaugeOpts{Name: "custody_approver_allowlist_rows", Help: "Rows of the allowlist in use."}),
		hasFailure:   factory.NewGauge(prometheus.GaugeOpts{Name: "custody_approver_reload_failed", Help: "1 if the last reload failed, so that earlier files are in use."}),
	}
}

// loadFiles replaces the allowlist, both tokens and the certificate or, after an error, none.
func (r *reloader) loadFiles() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer func() {
		if err != nil {
			r.hasFailure.Set(1)
		}
	}()
	h, useEndpointToken := r.handler, func() {}
	token, err := config.LoadPrivateToken(h.configuration.TokenFile)
	if err != nil {
		return fmt.Errorf("token_file: %w", err)
	}
	list, err := loadAllowlist(h.configuration.AllowlistFile)
	if err != nil {
		return fmt.Errorf("allowlist_file %s: %w", h.configuration.AllowlistFile, err)
	}
	if h.endpoint != nil {
		if useEndpointToken, err = h.endpoint.LoadToken(); err != nil {
			return err
		}
	}
	if err := r.certificates.LoadCertificate(); err != nil {
		return err
	}
	useEndpointToken()
	h.tokenHash.Store(new(httpauth.HashToken(token)))
	h.allowlist.Store(list)
	r.rowCount.Set(float64(list.rowCount))
	r.hasFailure.Set(0)
	h.logger.Info("loaded the allowlist, the tokens and the certificate", "allowlist_rows", list.rowCount)
	return nil
}

func loadAllowlist(path string) (*allowlist, error) {
	if path == "" {
		return new(allowlist), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseAllowlist(file)
}

// Run serves approvals until ctx ends, and then finishes the calls in progress.
func Run(ctx context.Context, configuration *config.Approver, logger *slog.Logger) error {
	address, err := httpauth.ResolveListenAddress(configuration.ListenAddress, configuration.TLSCertificateFile != "")
	if err != nil {
		return err
	}
	registry := admin.NewRegistry(curve.GetBackendName())
	h, err := newHandler(configuration, registry, logger)
	if err != nil {
		return err
	}
	files := newReloader(h, registry)
	process.HandleHangup(ctx, func() {
		if err := files.loadFiles(); err != nil {
			logger.Error("reload failed; the previous allowlist, tokens and certificate stay in use", "error", err)
		}
	})
	if err := files.loadFiles(); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	server := &http.Server{
		Handler: h, TLSConfig: files.certificates.BuildTLSConfig(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxServiceCalls},
		MaxHeaderBytes: maxHeaderSize, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: 2 * idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	logger.Info("approver is listening", "address", listener.Addr().String(), "tls", server.TLSConfig != nil,
		"public_key", approval.PublicKey(configuration.Key.Public().(ed25519.PublicKey)).String())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return admin.ServeWithoutProfiles(ctx, configuration.AdminListenAddress, registry, func() bool { return ctx.Err() == nil })
	})
	group.Go(func() (err error) {
		if server.TLSConfig != nil {
			err = server.ServeTLS(listener, "", "")
		} else {
			err = server.Serve(listener)
		}
		if errors.Is(err, http.ErrServerClosed) {
			return nil
		}
		return fmt.Errorf("serve %s: %w", listener.Addr(), err)
	})
	<-ctx.Done()
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		_ = server.Close()
	}
	return group.Wait()
}
