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
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/internal/signer/locked"
	"github.com/purlane/custody/internal/signer/share"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// reclaimInterval is also the time that a pool gets to drain to a reduced depth.
const reclaimInterval = 2 * time.Second

// errRetired prevents a restart, which would only load the retired secret again.
var errRetired = process.PreventRestart(errors.New("the signer's keys are retired"))

// Config holds a signer's identity and the address of its replica.
type Config struct {
	Membership     *protocol.Membership
	Party          protocol.PartyID
	SignerKey      ed25519.PrivateKey
	EncryptionKey  *ecdh.PrivateKey
	ReplicaAddress string
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Signer is one signer of a party. A party may run several.
type Signer struct {
	signerKey      ed25519.PrivateKey
	identity       *transport.Identity
	party          protocol.PartyID
	replicaAddress string
	logger         *slog.Logger
	metrics        *metrics
	// gate is replaced between the connections of two epochs.
	gate     *gate.Gate
	shares   *share.Store
	follower *ceremonyFollower
	isReady  atomic.Bool
}

// New disables core dumps for the process. A signer whose keys no epoch lists yet
// waits for the refresh that deals to them.
func New(config Config) (*Signer, error) {
	if !config.Party.IsValid() {
		return nil, fmt.Errorf("party is %d, expected 1 to %d", uint8(config.Party), protocol.PartyCount)
	}
	if err := locked.DisableCoreDumps(); err != nil {
		return nil, fmt.Errorf("disable core dumps: %w", err)
	}
	identity, err := transport.NewIdentity(config.SignerKey)
	if err != nil {
		return nil, err
	}
	shares := share.NewStore(config.Membership.ClusterID())
	s := &Signer{
		signerKey:      config.SignerKey,
		identity:       identity,
		party:          config.Party,
		replicaAddress: config.ReplicaAddress,
		logger:         config.Logger,
		metrics:        newMetrics(config.Metrics),
		shares:         shares,
	}
	s.follower = &ceremonyFollower{
		participant: dkg.NewParticipant(config.Membership, config.Party, config.SignerKey, config.EncryptionKey),
		membership:  config.Membership,
		shares:      shares,
		logger:      s.logger,
		metrics:     s.metrics,
	}
	s.follower.participant.FindSecret = shares.FindSecret
	return s, nil
}

// IsReady reports whether the signer has rebuilt its shares from the log and
// offers nonce pools to its replica.
func (s *Signer) IsReady() bool { return s.isReady.Load() }

// Run serves until ctx ends, and then returns nil. It returns an error once the signer
// has no part in the cluster, or if memory cannot be locked. It then erases all shares
// and nonces. Call it once.
func (s *Signer) Run(ctx context.Context) error {
	defer s.shares.Release()
	err := s.serveEpochs(ctx)
	if errors.Is(err, errRetired) {
		return fmt.Errorf("%w; confirm that with `custody setup check`, and destroy the secret file and all backups of it", err)
	}
	return err
}

func (s *Signer) serveEpochs(ctx context.Context) error {
	configured := s.follower.membership
	for ctx.Err() == nil {
		latest := s.follower.membership
		first := s.findFirstEpoch(latest)
		if first != nil && !first.HasSameKeys(latest) {
			return fmt.Errorf("%w: epoch %d has others", errRetired, latest.Epoch)
		}
		// A signer that was not running when its refresh was abandoned has missed that entry.
		if first == nil && latest != configured {
			return process.PreventRestart(fmt.Errorf("epoch %d began without the signer's keys; run `custody setup check` on its secret file, "+
				"and if a later refresh is to use them, `custody setup update` on its genesis file", latest.Epoch))
		}
		if first == nil {
			s.follower.firstIndex = latest.Switch.TreeSize
		} else if first.Epoch > 0 {
			s.follower.firstIndex = first.Previous.Switch.TreeSize
		}
		epochFollower, epochCtx := epochs.NewFollower(ctx, s.identity, latest)
		// Before its first epoch, a signer may reach another party's replica.
		replica := transport.Endpoint{Address: s.replicaAddress, Key: latest.GetParty(s.party).ReplicaKey, AcceptsAnyKey: first == nil}
		err := s.serveEpoch(epochCtx, epochFollower.Identity, replica)
		s.follower.membership = epochFollower.Stop()
		if err != nil {
			return err
		}
	}
	return nil
}

// findFirstEpoch returns the first membership up to latest that lists the signer, or nil.
func (s *Signer) findFirstEpoch(latest *protocol.Membership) (first *protocol.Membership) {
	for m := latest; m != nil; m = m.Previous {
		if m.GetParty(s.party).SignerKey.Equal(s.signerKey.Public()) {
			first = m
		}
	}
	return first
}

func (s *Signer) serveEpoch(ctx context.Context, identity *transport.Identity, replica transport.Endpoint) error {
	s.follower.beginEpoch()
	s.gate = gate.New(s.party, s.follower.log, s.shares)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	maintainConnection := func(serve func(*transport.Conn) error) {
		identity.Maintain(ctx, replica, transport.LaneSigner, s.logger, func(conn *transport.Conn) {
			err := serve(conn)
			if isFatal(err) {
				stop(err)
			} else if ctx.Err() == nil && !replica.AcceptsAnyKey {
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
		maintainConnection(s.serveJobs)
	case <-ctx.Done():
	}
	ceremonies.Wait()
	if err := context.Cause(ctx); isFatal(err) {
		return err
	}
	return nil
}

func isFatal(err error) bool {
	return errors.Is(err, locked.ErrLockMemory) || errors.Is(err, errRetired)
}

// serveJobs runs one worker for each core until conn ends. All nonces are created
// for conn and erased before serveJobs returns.
func (s *Signer) serveJobs(conn *transport.Conn) error {
	conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_SIGNING, SupportedRulesVersion: protocol.MaxBlockVersion})
	workerCount := runtime.GOMAXPROCS(0)
	scheduler := s.newScheduler(workerCount, func(event *wire.SignerEvent) { conn.Send(event) })
	defer scheduler.nonces.Release()
	s.isReady.Store(true)
	defer s.isReady.Store(false)

	group, ctx := errgroup.WithContext(conn.Context())
	for range workerCount {
		group.Go(scheduler.runWorker)
	}
	group.Go(func() error { return receiveCommands(conn, scheduler) })
	for wait.SleepFor(ctx, reclaimInterval) == nil {
		scheduler.reclaimMemory(time.Now())
	}
	conn.Close()
	scheduler.stopWorkers()
	return group.Wait()
}

func receiveCommands(conn *transport.Conn, scheduler *scheduler) error {
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return err
		}
		command, err := decodeCommand(frame)
		if err != nil {
			return fmt.Errorf("decode command: %w", err)
		}
		if err := scheduler.handleCommand(command, len(frame)); err != nil {
			return err
		}
	}
}
