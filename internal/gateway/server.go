// Package gateway serves the JSON API through which a payment backend uses the
// SDK. It keeps no state, so several gateways can serve one submitter.
//
// A call passes these stages. Package admission gives it a permit while the gateway has CPU time.
// The Handler authenticates its token, and decodes its body within a memory budget that all calls
// share. For a private payout it builds the message with the blinding secret, so that the
// instruction never reaches the SDK. If a payout needs approval, it asks the approval services.
// Every route then reaches the SDK through a scopedSigner, which enforces the token's keys and
// prefix.
//
// When memory or connections run out, the gateway ends the oldest idle connections and stalled
// transfers, and never a call that waits for the parties. docs/reference/gateway.md describes the API.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/gateway/admission"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxConnections allows single calls over HTTP/1.1 at 12,000/s through a stall of 3 s.
	maxConnections = 50000
	// maxHTTP2Connections of them may use HTTP/2. Each of those takes more memory, and one can carry all calls of a backend.
	maxHTTP2Connections = 20000
	// maxPartySockets is the number of descriptors that the SDK's striped connections can take.
	maxPartySockets = protocol.PartyCount * transport.MaxSocketCount
	// maxConcurrentStreams leaves the limit on calls to the memory budget. An HTTP/2
	// client that runs out of streams opens a connection for each waiting call.
	maxConcurrentStreams = memoryLimit / (callSize + resultSize)
	maxHeaderSize        = 16 << 10

	readHeaderTimeout = 10 * time.Second
	readTimeout       = 30 * time.Second
	writeTimeout      = readTimeout + client.CallTimeout + 30*time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = client.CallTimeout + time.Second
)

// Run serves the gateway until ctx ends, and then finishes the calls in progress.
func Run(ctx context.Context, configuration *config.Gateway, logger *slog.Logger) error {
	callerTokens, err := tokens.LoadSet(configuration)
	if err != nil {
		return err
	}
	if len(callerTokens) == 0 {
		return errors.New("the gateway has no bearer token")
	}
	certificates := newCertificateStore(configuration)
	if err := certificates.LoadCertificate(); err != nil {
		return err
	}
	tlsConfig := certificates.BuildTLSConfig()
	listener, err := openListener(ctx, configuration.ListenAddress, tlsConfig != nil)
	if err != nil {
		return err
	}
	defer listener.Close()

	genesis, err := config.ParseGenesis(configuration.Genesis)
	if err != nil {
		return fmt.Errorf("parse genesis: %w", err)
	}
	registry := admin.NewRegistry(curve.GetBackendName())
	clientConfig := NewClientConfig(configuration)
	clientConfig.BurstSize = client.MaxBatchSize
	clientConfig.Logger, clientConfig.Metrics = logger, registry
	signer, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer signer.Close()
	handler := NewHandler(signer, configuration.Token, registry)
	handler.memory.ceiling = heap.NewCeiling(heap.GatewayMemoryCeiling)
	handler.clusterID, handler.callers.logger = genesis.ClusterID(), logger
	if handler.callers.approvers, err = newApproverTable(configuration.Approvers, registry, logger); err != nil {
		return err
	}
	handler.callers.setTokens(callerTokens)
	handler.blindingSecrets.Store(&configuration.BlindingSecrets)
	process.HandleHangup(ctx, func() {
		if err := reloadCredentials(configuration, certificates, handler); err != nil {
			logger.Error("reload failed; the previous tokens, certificate and blinding secrets stay in use", "error", err)
		} else {
			logger.Info("reloaded the token and the certificate", "tokens", len(*handler.callers.signers.Load()), "blinding_secrets", len(*handler.blindingSecrets.Load()))
		}
	})

	logger.Info("gateway is listening", "address", listener.Addr().String(), "tls", tlsConfig != nil, "submitter_id", configuration.SubmitterID)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return admin.Serve(ctx, configuration.AdminListenAddress, registry, signer.CheckReady) })
	group.Go(func() error {
		return serveAPI(ctx, listener, tlsConfig, handler, logger)
	})
	return group.Wait()
}

// NewClientConfig returns the SDK configuration of a gateway's submitter.
func NewClientConfig(configuration *config.Gateway) client.Config {
	return client.Config{
		Genesis:      configuration.Genesis,
		Policy:       configuration.Policy,
		SubmitterID:  configuration.SubmitterID,
		SubmitterKey: configuration.SubmitterKey,
		Addresses:    configuration.Addresses,
	}
}

func openListener(ctx context.Context, address string, hasTLS bool) (net.Listener, error) {
	resolved, err := httpauth.ResolveListenAddress(address, hasTLS)
	if err != nil {
		return nil, err
	}
	listener, err := (&net.ListenConfig{Control: limitUnsentBytes}).Listen(ctx, "tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("listen_address: %w", err)
	}
	return listener, nil
}

// computeConnectionLimit returns the callers' part of descriptorCount.
func computeConnectionLimit(descriptorCount int) int {
	return max(descriptorCount-maxPartySockets, descriptorCount/4, 1)
}

func serveAPI(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, handler *Handler, logger *slog.Logger) error {
	connections := newConnectionTable(computeConnectionLimit(descriptors.GetConnectionLimit(maxConnections + maxPartySockets)))
	connections.shareBudget(handler.memory)
	descriptors.GrowTable(connections.limit + maxPartySockets)
	server := &http.Server{
		Handler:           handler,
		ConnContext:       connections.addConnection,
		ConnState:         connections.observeState,
		TLSConfig:         tlsConfig,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, MaxReadFrameSize: admission.MaxFrameSize, MaxReceiveBufferPerConnection: admission.WindowSize},
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	// A connection takes new streams until it sends GOAWAY, which is after ctx ends.
	limiterCtx, stopLimiter := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLimiter()
	limiter := admission.NewLimiter()
	go limiter.IssuePermits(limiterCtx)
	listener = limiter.LimitListener(listener)
	server.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.WithoutCancel(ctx), limiterKey{}, limiter)
	}
	failed := make(chan error, 1)
	go func() {
		if tlsConfig != nil {
			failed <- serveTLS(server, listener, handler.shedCalls, limiter, newConnectionTable(maxHTTP2Connections))
		} else {
			failed <- server.Serve(listener)
		}
	}()
	select {
	case err := <-failed:
		return fmt.Errorf("serve %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); err != nil {
		logger.Warn("closing connections that are still active", "timeout", shutdownTimeout)
	}
	return nil
}
