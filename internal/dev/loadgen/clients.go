package loadgen

import (
	"context"
	"math/rand/v2"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// ClientPool is a Target that passes each call to a random one of several SDK clients.
type ClientPool []*client.Client

// StartClients starts clientCount clients at once, which take the configurations in turn. It returns
// when each can reach a quorum. Their metrics in registry get the label client.
func StartClients(ctx context.Context, configurations []client.Config, clientCount int, registry prometheus.Registerer) (pool ClientPool, err error) {
	var checks errgroup.Group
	for index := range clientCount {
		configuration := configurations[index%len(configurations)]
		configuration.Metrics = prometheus.WrapRegistererWith(prometheus.Labels{"client": strconv.Itoa(index)}, registry)
		started, err := client.New(configuration)
		if err != nil {
			pool.Close()
			return nil, err
		}
		pool = append(pool, started)
		checks.Go(func() error { return CheckTarget(ctx, started) })
	}
	if err := checks.Wait(); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

// Close closes all clients.
func (p ClientPool) Close() {
	for _, member := range p {
		member.Close()
	}
}

func (p ClientPool) selectClient() *client.Client { return p[rand.N(len(p))] }

// Sign implements Target.
func (p ClientPool) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	return p.selectClient().Sign(ctx, request)
}

// SignBatch implements Target.
func (p ClientPool) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	return p.selectClient().SignBatch(ctx, requests)
}

// GetReceipt implements Target.
func (p ClientPool) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	return p.selectClient().GetReceipt(ctx, requestID)
}
