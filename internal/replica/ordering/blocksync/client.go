package blocksync

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// hedgeDelay is how long the other peers wait for the one that delivered last.
	hedgeDelay     = 300 * time.Millisecond
	requestTimeout = 5 * time.Second
	// failureDelay is the pause after a peer sent invalid blocks or none in time.
	failureDelay = time.Second
)

// Chain is the local finalized chain that a Client extends.
type Chain interface {
	// GetSyncHeight returns the next height to fetch, or 0 if none is needed now,
	// and a channel that is closed when the answer changes.
	GetSyncHeight() (height uint64, changed <-chan struct{})
	// AddSynced takes consecutive proven blocks; the last has a certificate.
	// The chain may already have some of them.
	AddSynced(blocks []protocol.FinalizedBlock)
}

// Client fetches finalized blocks from all peers whenever its chain needs them.
type Client struct {
	Self      protocol.PartyID
	Identity  *transport.Identity
	Endpoints [protocol.PartyCount]transport.Endpoint
	Chain     Chain
	Verify    FinalizationVerifier
	// LastSwitch is the end of the previous epoch. Its block needs no certificate.
	LastSwitch protocol.Switch
	Logger     *slog.Logger

	mutex sync.Mutex // guards the fields below
	// preferred is the peer that last delivered a full response, at preferredAt.
	preferred   protocol.PartyID
	preferredAt time.Time
}

// Run fetches until ctx ends. All peers are asked at once, so that none can
// delay the catch-up, except while one of them keeps delivering full responses.
func (c *Client) Run(ctx context.Context) {
	var fetchers sync.WaitGroup
	for _, peer := range protocol.AllParties.Without(c.Self).ListMembers() {
		fetchers.Go(func() {
			for c.waitUntilDue(ctx, peer) {
				if err := c.fetchFrom(ctx, peer); err != nil && ctx.Err() == nil {
					c.Logger.Debug("block sync failed", "peer", peer, "error", err)
					_ = wait.SleepFor(ctx, failureDelay)
				}
			}
		})
	}
	fetchers.Wait()
}

// waitUntilDue returns false if ctx ends before peer is to be asked.
func (c *Client) waitUntilDue(ctx context.Context, peer protocol.PartyID) bool {
	for ctx.Err() == nil {
		if height, changed := c.Chain.GetSyncHeight(); height == 0 {
			select {
			case <-ctx.Done():
			case <-changed:
			}
		} else if delay := c.getHedgeDelay(peer); delay > 0 {
			_ = wait.SleepFor(ctx, delay)
		} else {
			return true
		}
	}
	return false
}

// getHedgeDelay returns how much longer peer leaves the fetching to another one.
func (c *Client) getHedgeDelay(peer protocol.PartyID) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if peer == c.preferred {
		return 0
	}
	return hedgeDelay - time.Since(c.preferredAt)
}

// fetchFrom asks peer for blocks for as long as they are due.
func (c *Client) fetchFrom(ctx context.Context, peer protocol.PartyID) error {
	conn, err := c.Identity.Dial(ctx, c.Endpoints[peer-1], transport.LaneSync)
	if err != nil {
		return err
	}
	defer conn.Close()
	current := &segment{verify: c.Verify}
	for {
		height, _ := c.Chain.GetSyncHeight()
		if height == 0 || c.getHedgeDelay(peer) > 0 {
			return nil
		}
		if current.nextHeight-uint64(len(current.unproven)) != height {
			current = &segment{verify: c.Verify, lastSwitch: c.LastSwitch, nextHeight: height}
		}
		timeout := time.AfterFunc(requestTimeout, conn.Close)
		conn.Send(&wire.SyncRequest{FromHeight: current.nextHeight})
		var response wire.SyncResponse
		err := conn.Receive(&response)
		timeout.Stop()
		if err != nil {
			return err
		}
		proven, err := current.appendBlocks(response.Blocks)
		if err != nil {
			c.Logger.Warn("peer sent invalid blocks", "peer", peer, "error", err)
			return err
		}
		if len(proven) == 0 {
			_ = wait.SleepFor(ctx, time.Second/maxRequestsPerSecond)
			continue
		}
		if len(proven) >= maxResponseBlocks/2 {
			c.mutex.Lock()
			c.preferred, c.preferredAt = peer, time.Now()
			c.mutex.Unlock()
		}
		c.Chain.AddSynced(proven)
	}
}
