package epoch

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/clientapi"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// assembleSigning creates the components between an applied block and a receipt.
func (e *Epoch) assembleSigning() {
	e.collector = checkpoint.NewCollector(checkpoint.Config{
		Membership: e.membership, Self: e.self, CosignerKey: e.config.Replica.CosignerKey, Sender: e.controlMesh, TimestampBound: e.timestampBound,
		GetRoundTrip: func() time.Duration { return e.ordering.GetStatus().VoteRoundTrip },
		IsCaughtUp:   func() bool { return e.IsCaughtUp() || e.chain.HasEpochEnded() },
	})
	saved, err := e.readSavedCheckpoint()
	if err != nil {
		e.config.Logger.Debug("the signers' feed waits for a new checkpoint", "cause", err)
	}
	e.relay = relay.New(relay.Config{
		SavedCheckpoint: saved, SaveCheckpoint: e.saveCheckpoint, TransferBudget: e.config.Transfer.Budget,
		Store: e.config.Store, State: e.config.Machine, Checkpoints: e.collector, Submit: e.ordering.Submit,
		CosignSeconds: e.config.Stages.cosignSeconds, SignSeconds: e.config.Stages.signSeconds, Logger: e.config.Logger, Metrics: e.config.Metrics,
	})
	e.clients = clientapi.NewServer(clientapi.Config{
		Epoch: e.membership.Epoch, Machine: e.config.Machine, Outcomes: e.config.Outcomes, Relay: e.relay, Submit: e.ordering.SubmitRequests, ReadEntry: e.readEntry,
		WatchEnvelope: e.ordering.WatchEnvelope,
		IsCaughtUp:    e.IsCaughtUp, TakesEnvelopes: e.ordering.TakesEnvelopes,
		BuildReadiness: func(key ed25519.PublicKey) *wire.Readiness {
			readiness := e.config.Heartbeats.BuildReadiness(e.config.Machine, key)
			readiness.BlockTimestampMs, readiness.LogKey = int64(e.chain.GetLastBlock().TimestampMS), e.getLogPublicKey()
			readiness.RulesVersion = uint32(e.config.Machine.GetRulesVersion())
			return readiness
		},
		WaitForHead:  e.collector.WaitForHead,
		OrderSeconds: prometheus.ObserverFunc(e.config.Stages.observeOrdering), Logger: e.config.Logger, Metrics: e.config.Metrics,
	})
	e.coordinator = coordinator.New(coordinator.Config{Logger: e.config.Logger, Metrics: e.config.Metrics})
	e.publisher = checkpoint.NewPublisher(e.collector, e.config.Published, logKey{e})
}

// runSigning refreshes cosignatures and publishes checkpoints until ctx ends.
func (e *Epoch) runSigning(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { e.collector.Run(ctx) })
	running.Go(func() { e.coordinator.Run(ctx) })
	running.Go(func() { e.publisher.Run(ctx) })
	running.Go(func() { e.refreshSavedCheckpoint(ctx) })
	for _, party := range protocol.AllParties.ListMembers() {
		running.Go(func() {
			e.identity.Maintain(ctx, e.config.Replica.Endpoints[party-1], transport.LaneSigning, e.config.Logger, func(conn *transport.Conn) {
				e.coordinator.ServeConnection(party, conn)
			})
		})
	}
}

// logKey implements checkpoint.LogKey.
type logKey struct{ epoch *Epoch }

func (k logKey) GetPublicKey() ed25519.PublicKey { return k.epoch.getLogPublicKey() }

func (k logKey) SignCheckpoint(ctx context.Context, cosigned *wire.Checkpoint) ([]byte, error) {
	e := k.epoch
	groupKey, found := e.config.Machine.GetLogKey()
	if !found {
		return nil, errors.New("the log key's ceremony has not finished")
	}
	head := receipt.Checkpoint{Origin: e.membership.Origin, Size: cosigned.Size, Root: [32]byte(cosigned.Root)}
	return e.coordinator.SignCheckpoint(ctx, groupKey, head.Body(), cosigned)
}

// getLogPublicKey returns nil until the log key's ceremony has finished.
func (e *Epoch) getLogPublicKey() ed25519.PublicKey {
	if groupKey, found := e.config.Machine.GetLogKey(); found {
		return groupKey.PublicKey[:]
	}
	return nil
}

// readEntry also returns an entry that a joiner has not fetched yet, as the retry of a proposal needs.
func (e *Epoch) readEntry(index uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), health.ResponseTimeout)
	defer cancel()
	return e.config.Store.NewReader(ctx, storage.ReachIntake).ReadEntry(index)
}

// savedCheckpointInterval is far below the age from which the archiver deletes an entry.
const savedCheckpointInterval = time.Hour

// refreshSavedCheckpoint keeps the saved checkpoint usable at the next start, which needs its last entry.
func (e *Epoch) refreshSavedCheckpoint(ctx context.Context) {
	for wait.SleepFor(ctx, savedCheckpointInterval) == nil {
		if cosigned, _ := e.collector.GetCosigned(); cosigned != nil {
			e.saveCheckpoint(cosigned)
		}
	}
}
