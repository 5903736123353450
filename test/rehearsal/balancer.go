package main

import (
	"context"
	"sync/atomic"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/receipt"
)

// balancer is a loadgen.Target that calls its targets in turn.
type balancer struct {
	targets   []loadgen.Target
	callCount atomic.Uint64
}

func (b *balancer) selectTarget() loadgen.Target {
	return b.targets[b.callCount.Add(1)%uint64(len(b.targets))]
}

func (b *balancer) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	return b.selectTarget().Sign(ctx, request)
}

func (b *balancer) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	return b.selectTarget().SignBatch(ctx, requests)
}

func (b *balancer) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	return b.selectTarget().GetReceipt(ctx, requestID)
}
