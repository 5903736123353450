// Package signer holds one party's key shares and nonces, and releases a
// signature share only for a request that it has itself found in the log.
//
// A signer talks only to its own party's replica and does not trust it. The only
// call that produces a share is in gate.go; the only code that hands out a nonce
// is in pool.go.
package signer

import (
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/entropy"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

// maxWorkers bounds the locked memory that workspaces take.
const maxWorkers = 128

// Config holds a signer's identity and the address of its replica.
type Config struct {
	Genesis        *protocol.Genesis
	Party          protocol.PartyID
	SignerKey      ed25519.PrivateKey
	EncryptionKey  *ecdh.PrivateKey
	ReplicaAddress string
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Signer is one signer of a party. A party may run several.
type Signer struct {
	signerKey ed25519.PrivateKey
	identity  *transport.Identity
	replica   transport.Endpoint
	logger    *slog.Logger
	metrics   *metrics
	gate      *gate
	follower  *ceremonyFollower
	isReady   atomic.Bool
	// refusalLog limits the log lines that a faulty coordinator can cause.
	refusalLog rate.Sometimes
}

// New checks config against the genesis and disables core dumps for the process.
func New(config Config) (*Signer, error) {
	if !config.Party.IsValid() {
		return nil, fmt.Errorf("party is %d, expected 1 to %d", uint8(config.Party), protocol.PartyCount)
	}
	party := config.Genesis.Party(config.Party)
	if !party.SignerKey.Equal(config.SignerKey.Public()) {
		return nil, fmt.Errorf("the signer key is not that of %s in the genesis", config.Party)
	}
	if string(party.EncryptionKey) != string(config.EncryptionKey.PublicKey().Bytes()) {
		return nil, fmt.Errorf("the encryption key is not that of %s in the genesis", config.Party)
	}
	if err := disableCoreDumps(); err != nil {
		return nil, fmt.Errorf("disable core dumps: %w", err)
	}
	identity, err := transport.NewIdentity(config.SignerKey)
	if err != nil {
		return nil, err
	}
	s := &Signer{
		signerKey:  config.SignerKey,
		identity:   identity,
		replica:    transport.Endpoint{Address: config.ReplicaAddress, Key: party.ReplicaKey},
		logger:     config.Logger,
		refusalLog: rate.Sometimes{Interval: time.Second},
		metrics:    newMetrics(config.Metrics),
		gate:       &gate{self: config.Party, log: &logVerifier{genesis: config.Genesis}, shares: newShareStore()},
	}
	s.follower = &ceremonyFollower{
		participant: dkg.NewParticipant(config.Genesis, config.Party, config.SignerKey, config.EncryptionKey),
		log:         s.gate.log,
		shares:      s.gate.shares,
		logger:      s.logger,
		metrics:     s.metrics,
		caughtUp:    make(chan struct{}),
	}
	return s, nil
}

// IsReady reports whether the signer has rebuilt its shares from the log and
// offers nonce pools to its replica.
func (s *Signer) IsReady() bool { return s.isReady.Load() }

// Run serves until ctx ends, then erases all shares and nonces and returns nil.
// It returns an error if memory cannot be locked. Call it once.
func (s *Signer) Run(ctx context.Context) error {
	workspaces, err := allocateLocked[workspace](min(runtime.GOMAXPROCS(0), maxWorkers))
	if err != nil {
		return err
	}
	defer workspaces.release()
	defer s.gate.shares.release()
	for i := range workspaces.values {
		entropy.InitializeState(&workspaces.values[i].entropyState, s.signerKey)
	}

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	maintainConnection := func(serve func(*transport.Conn) error) {
		s.identity.Maintain(ctx, s.replica, transport.LaneSigner, s.logger, func(conn *transport.Conn) {
			err := serve(conn)
			if errors.Is(err, errLockMemory) {
				stop(err)
			} else if ctx.Err() == nil {
				s.logger.Info("connection to the replica ended", "error", err)
			}
		})
	}
	// Ceremonies have their own connection and goroutine, so that neither a large
	// dealing nor its verification is ever queued ahead of a signing job.
	var ceremonies sync.WaitGroup
	ceremonies.Go(func() { maintainConnection(s.follower.followFeed) })
	select {
	case <-s.follower.caughtUp:
		maintainConnection(func(conn *transport.Conn) error { return s.serveJobs(conn, workspaces.values) })
	case <-ctx.Done():
	}
	ceremonies.Wait()
	if err := context.Cause(ctx); errors.Is(err, errLockMemory) {
		return err
	}
	return nil
}
