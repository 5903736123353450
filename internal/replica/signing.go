package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/clientapi"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

// assembleSigning creates the components between an applied block and a receipt.
func (r *replica) assembleSigning() {
	r.collector = checkpoint.NewCollector(checkpoint.Config{
		Membership: r.configuration.Membership, Self: r.configuration.Party, CosignerKey: r.configuration.CosignerKey, Sender: r.controlMesh,
		GetRoundTrip: func() time.Duration { return r.ordering.GetStatus().RoundTrip },
		IsCaughtUp:   func() bool { return r.isCaughtUp() || r.chain.HasEpochEnded() },
	})
	if size, root := r.store.GetTreeHead(); size > 0 {
		r.collector.AddHead(size, root)
	}
	r.relay = relay.New(relay.Config{
		Store: r.store, State: r.machine, Checkpoints: r.collector, Submit: r.ordering.Submit,
		CosignSeconds: r.metrics.cosignSeconds, SignSeconds: r.metrics.signSeconds, Logger: r.logger, Metrics: r.registry,
	})
	r.clients = clientapi.NewServer(clientapi.Config{
		Machine: r.machine, Outcomes: r.outcomes, Relay: r.relay, Submit: r.ordering.Submit, ReadEntry: r.store.ReadEntry, IsCaughtUp: r.isCaughtUp,
		BuildReadiness: func(key ed25519.PublicKey) *wire.Readiness { return r.heartbeats.BuildReadiness(r.machine, key) },
		OrderSeconds:   prometheus.ObserverFunc(r.metrics.observeOrdering), Logger: r.logger, Metrics: r.registry,
	})
	r.coordinator = coordinator.New(coordinator.Config{Logger: r.logger, Metrics: r.registry})
	r.publisher = checkpoint.NewPublisher(r.collector, r.signCheckpoint, r.formatNote)
}

// runSigning refreshes cosignatures and publishes checkpoints until ctx ends.
func (r *replica) runSigning(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { r.collector.Run(ctx) })
	running.Go(func() { r.coordinator.Run(ctx) })
	running.Go(func() { r.publisher.Run(ctx) })
	for _, party := range protocol.AllParties.ListMembers() {
		running.Go(func() {
			r.identity.Maintain(ctx, r.configuration.Endpoints[party-1], transport.LaneSigning, r.logger, func(conn *transport.Conn) {
				r.coordinator.ServeConnection(party, conn)
			})
		})
	}
}

func (r *replica) signCheckpoint(ctx context.Context, cosigned *wire.Checkpoint) ([]byte, error) {
	logKey, found := r.machine.GetLogKey()
	if !found {
		return nil, errors.New("the log key's ceremony has not finished")
	}
	head := receipt.Checkpoint{Origin: r.configuration.Membership.Origin, Size: cosigned.Size, Root: [32]byte(cosigned.Root)}
	return r.coordinator.SignCheckpoint(ctx, logKey, head.Body(), cosigned)
}

// getLogPublicKey returns nil until the log key's ceremony has finished.
func (r *replica) getLogPublicKey() ed25519.PublicKey {
	if logKey, found := r.machine.GetLogKey(); found {
		return logKey.PublicKey[:]
	}
	return nil
}

func (r *replica) formatNote(published *wire.Checkpoint) []byte {
	return cosign.FormatNote(r.configuration.Membership, r.getLogPublicKey(), published)
}
