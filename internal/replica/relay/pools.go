package relay

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

const (
	// maxDepthChangeRate bounds an account's calls of SetPoolDepth in one second.
	maxDepthChangeRate = 500
	// maxConcurrentReads bounds an account's reads of the store.
	maxConcurrentReads = 8
	// minSplitDepth lets each pool serve full jobs, however many signers there are.
	minSplitDepth = 2 * wire.MaxSigningItems
)

// account is a submitter or a party. It outlives its connections, so reconnecting
// resets no limit.
type account struct {
	name                        string
	depthChanges, repeatedReads *rate.Limiter
	reads                       *semaphore.Weighted
	forwardedJobs, refusedJobs  prometheus.Counter
}

// Coordinator is the pools and jobs of one connection. Only the goroutine that
// receives on the connection calls its methods.
type Coordinator struct {
	// OnUnpaidRefusal, unless nil, is called by any goroutine for each refused job that has spent no nonce. Set it before StartJob.
	OnUnpaidRefusal func()

	relay   *Relay
	conn    *transport.Conn
	account *account
	jobs    sync.WaitGroup

	// Relay.mutex guards the fields below.
	depth uint32
	pools map[*signerLink]*pool
}

// pool is the pairing of one coordinator connection and one signer connection.
// It ends with either, and its ID is not used again.
type pool struct {
	id          uint64
	coordinator *Coordinator
	signer      *signerLink
	// unusedCount is the announced nonces minus those that jobs have named.
	// Relay.mutex guards it.
	unusedCount int
}

// AddCoordinator registers conn, whose memory and signer time are charged to
// accountName. The caller must close the result.
func (r *Relay) AddCoordinator(conn *transport.Conn, accountName string) *Coordinator {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.accounts[accountName] == nil {
		r.accounts[accountName] = &account{
			name: accountName, depthChanges: rate.NewLimiter(maxDepthChangeRate, maxDepthChangeRate), reads: semaphore.NewWeighted(maxConcurrentReads),
			repeatedReads: rate.NewLimiter(repeatedReadRate, repeatedReadBurst),
			forwardedJobs: r.jobCounters.WithLabelValues(accountName, "forwarded"), refusedJobs: r.jobCounters.WithLabelValues(accountName, "refused"),
		}
	}
	added := &Coordinator{relay: r, conn: conn, account: r.accounts[accountName], pools: make(map[*signerLink]*pool)}
	r.coordinators[added] = struct{}{}
	return added
}

// Close ends the connection, has its nonces erased, and waits for its jobs, whose
// submissions must end with the connection.
func (c *Coordinator) Close() {
	c.conn.Close()
	c.relay.mutex.Lock()
	delete(c.relay.coordinators, c)
	for signer, closed := range c.pools {
		delete(c.relay.pools, closed.id)
		signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_ClosePool{ClosePool: closed.id}})
	}
	c.relay.mutex.Unlock()
	c.jobs.Wait()
}

// SetPoolDepth asks the signers to keep depth unused nonces in total. It blocks
// while the account exceeds its rate, and fails only if the connection ends.
func (c *Coordinator) SetPoolDepth(depth uint32) error {
	if err := c.account.depthChanges.Wait(c.conn.Context()); err != nil {
		return err
	}
	c.relay.mutex.Lock()
	defer c.relay.mutex.Unlock()
	c.depth = min(depth, wire.MaxPoolDepth)
	c.updatePools()
	return nil
}

// updatePools divides the depth among the signers, and opens the pools that are
// missing. It requires the mutex.
func (c *Coordinator) updatePools() {
	r := c.relay
	signerCount := uint32(len(r.signers))
	for signer := range r.signers {
		if c.pools[signer] == nil {
			if c.depth == 0 {
				continue
			}
			r.lastPoolID++
			c.pools[signer] = &pool{id: r.lastPoolID, coordinator: c, signer: signer}
			r.pools[r.lastPoolID] = c.pools[signer]
		}
		signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_SetPool{SetPool: &wire.PoolSettings{
			PoolId: c.pools[signer].id, Account: c.account.name,
			Depth: max((c.depth+signerCount-1)/signerCount, min(c.depth, minSplitDepth)),
		}}})
	}
}

// removePool tells the coordinator of a pool that its signer no longer has. It
// requires the mutex.
func (r *Relay) removePool(removed *pool) {
	delete(r.pools, removed.id)
	delete(removed.coordinator.pools, removed.signer)
	removed.coordinator.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_ClosedPool{ClosedPool: removed.id}})
}

// chargeNonces returns the signer that has the nonces, or nil if the connection
// has no such pool. A coordinator cannot name more nonces than it was sent, so the
// signer's fair refills also bound the rate of its jobs.
func (c *Coordinator) chargeNonces(nonces *wire.NonceRange) (*signerLink, error) {
	c.relay.mutex.Lock()
	defer c.relay.mutex.Unlock()
	source := c.relay.pools[nonces.PoolId]
	if source == nil || source.coordinator != c || nonces.Count == 0 {
		return nil, nil
	}
	if int(nonces.Count) > source.unusedCount {
		return nil, fmt.Errorf("job names %d nonces, but pool %d has %d", nonces.Count, source.id, source.unusedCount)
	}
	source.unusedCount -= int(nonces.Count)
	return source.signer, nil
}
