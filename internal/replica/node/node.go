package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/admin"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/epoch"
	"github.com/purlane/custody/internal/replica/heartbeat"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/transfer"
)

type node struct {
	logger       *slog.Logger
	identity     *transport.Identity
	socket       *sharedSocket
	registry     *prometheus.Registry
	stages       *epoch.StageMetrics
	heartbeats   *heartbeat.Exchange
	publicServer *logserver.Server
	transfer     *transfer.Service
	// phase is what the listeners and the heartbeats report. Only runPhases replaces it.
	phase atomic.Pointer[phase]

	// The remaining fields belong to the goroutine in runPhases.

	// configuration has the membership of the latest proven epoch.
	configuration *config.Replica
	// data is nil while the store is closed.
	data *localData
}

// transition is the reason why a phase has ended. With neither a later epoch nor a
// snapshot, the process is stopping.
type transition struct {
	// latest is the latest proven membership.
	latest *protocol.Membership
	// snapshot is one that three parties offer and that is far ahead of the store, or nil.
	snapshot *paged.Snapshot
}

// Run serves until ctx ends, and then returns nil, or until a write fails, the log has
// diverged or the program is too old. Such an error prevents a restart: after a failed fsync the page cache
// can hold data that the disk lacks, which a new process would take for durable.
func Run(ctx context.Context, configuration *config.Replica, logger *slog.Logger) error {
	if err := checkDivergenceMarker(configuration.DataDirectory); err != nil {
		return process.PreventRestart(err)
	}
	identity, err := transport.NewIdentity(configuration.ReplicaKey)
	if err != nil {
		return err
	}
	socket, err := openSharedSocket(configuration.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer socket.Close()
	publicListener, err := net.Listen("tcp", configuration.PublicListenAddress)
	if err != nil {
		return fmt.Errorf("public_listen_address: %w", err)
	}

	n := &node{logger: logger, identity: identity, socket: socket, registry: admin.NewRegistry(curve.GetBackendName()), configuration: configuration}
	n.stages = epoch.NewStageMetrics(n.registry)
	n.transfer = transfer.New(logger, n.registry)
	n.heartbeats = heartbeat.New(configuration.Party, func() heartbeat.LocalState { return n.phase.Load().getLocalState() })
	first := n.newPhase(status.PhaseRestoring)
	n.phase.Store(first)
	n.publicServer = logserver.New(nil, first, configuration.Membership, configuration.PublicBandwidth, logger, n.registry)
	n.registerMetrics()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.publicServer.Serve(ctx, publicListener) })
	group.Go(func() error {
		return admin.Serve(ctx, configuration.AdminListenAddress, n.registry, func() error { return n.phase.Load().checkServing() })
	})
	group.Go(func() error { return n.heartbeats.WaitForFailure(ctx) })
	var dataErr error
	group.Go(func() error {
		dataErr = errors.Join(n.runPhases(ctx), n.closeData())
		return dataErr
	})
	err = group.Wait()
	_, isOutdated := errors.AsType[*protocol.UnknownRulesError](err)
	switch {
	case errors.Is(err, heartbeat.ErrDiverged) || errors.Is(err, protocol.ErrForgedHistory):
		return process.PreventRestart(recordDivergence(configuration.DataDirectory, err))
	case dataErr != nil:
		return process.PreventRestart(dataErr)
	case isOutdated:
		return process.PreventRestart(err)
	}
	return err
}

// runPhases stops all components for each change of membership and each snapshot,
// so that none of them has to handle either.
func (n *node) runPhases(ctx context.Context) error {
	if err := n.surveyEpochs(ctx); err != nil {
		return err
	}
	for ctx.Err() == nil {
		var ended transition
		var err error
		switch lastMemberEpoch := findLastMemberEpoch(n.configuration); lastMemberEpoch {
		case n.configuration.Membership:
			ended, err = n.runEpoch(ctx)
		case nil:
			ended, err = n.standBy(ctx)
		default:
			return n.serveRetired(ctx, lastMemberEpoch)
		}
		if err != nil {
			return err
		}
		// The parties of an epoch that has ended may have offered the snapshot with retired keys.
		if ended.snapshot != nil && ended.latest == n.configuration.Membership {
			err = n.installSnapshot(ctx, ended.snapshot)
		} else {
			err = n.enterEpoch(ended.latest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findLastMemberEpoch returns nil if no epoch lists the replica key.
func findLastMemberEpoch(configuration *config.Replica) *protocol.Membership {
	membership := configuration.Membership
	for membership != nil && !membership.GetParty(configuration.Party).ReplicaKey.Equal(configuration.ReplicaKey.Public()) {
		membership = membership.Previous
	}
	return membership
}

// enterEpoch makes the proofs of latest durable, before anything acts in its epoch.
func (n *node) enterEpoch(latest *protocol.Membership) error {
	if latest == n.configuration.Membership {
		return nil
	}
	directory := n.configuration.DataDirectory
	if err := errors.Join(durable.CreateDirectory(directory), config.SaveEpochs(directory, latest)); err != nil {
		return fmt.Errorf("save the proof of epoch %d: %w", latest.Epoch, err)
	}
	n.logger.Info("entering a new epoch", "epoch", latest.Epoch, "switch_height", latest.Switch.Height)
	n.configuration = n.configuration.WithMembership(latest)
	return nil
}
