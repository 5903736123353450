// Package coordinator runs FROST sessions with the parties' signers, for the SDK
// and for a replica that publishes checkpoints. It adds connections, nonce
// commitments and goroutines to package scheduler, which makes every decision.
package coordinator

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// minPoolDepth is the number of nonces that a party keeps for an idle coordinator.
	minPoolDepth = 256
	// demandPeriod exceeds the round trip of a refill.
	demandPeriod = 250 * time.Millisecond
)

// Config holds the options of a Coordinator.
type Config struct {
	// PoolDepth is the least number of nonces that each party keeps ready. The
	// pools grow with the request rate.
	PoolDepth int
	Logger    *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	logger   *slog.Logger
	metrics  *metrics
	verifier *frost.Verifier
	wake     chan struct{}
	// arithmeticSlots is a semaphore with one slot for each core. Without it, a
	// backlog of signing packages would delay results and make parties look late.
	arithmeticSlots chan struct{}

	mutex                   sync.Mutex // guards the fields below and those of every run
	scheduler               *scheduler.Scheduler
	links                   [protocol.PartyCount]link
	connected, unresponsive protocol.PartySet
	runs                    map[*scheduler.Task]*run
	poolDepth               int
	// demand is the sum of NonceCount over the tasks added since demandStart.
	demand      int
	demandStart time.Time
}

// New returns a coordinator, which makes progress while Run runs.
func New(config Config) *Coordinator {
	c := &Coordinator{
		logger: config.Logger, verifier: frost.NewVerifier(), scheduler: scheduler.New(),
		wake:            make(chan struct{}, 1),
		arithmeticSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
		runs:            make(map[*scheduler.Task]*run),
		poolDepth:       min(max(config.PoolDepth, minPoolDepth), wire.MaxPoolDepth),
	}
	c.metrics = newMetrics(config.Metrics, c)
	return c
}

// Run starts sessions until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-c.wake:
		}
		c.mutex.Lock()
		output := c.scheduler.Schedule(time.Now())
		for _, scheduled := range output.Sessions {
			started := c.openSession(scheduled)
			senders.Go(func() { c.sendSession(started) })
		}
		c.mutex.Unlock()
		for _, fault := range output.Faults {
			c.metrics.faults.WithLabelValues(fault.Party.String(), string(fault.Kind)).Inc()
		}
		if !output.Deadline.IsZero() {
			timer.Reset(time.Until(output.Deadline))
		}
	}
}

// stepScheduler runs step under the mutex, and lets Run act on it.
func (c *Coordinator) stepScheduler(step func(now time.Time)) {
	c.mutex.Lock()
	step(time.Now())
	c.mutex.Unlock()
	wait.SendSignal(c.wake)
}

// SetUnresponsive names the parties that must get no session although they may be
// connected.
func (c *Coordinator) SetUnresponsive(parties protocol.PartySet) {
	c.stepScheduler(func(time.Time) {
		c.unresponsive = parties
		c.scheduler.SetAvailable(c.connected &^ c.unresponsive)
	})
}

// GetPartyStatus reports whether the party is avoided after a fault, and how many
// of its results were invalid.
func (c *Coordinator) GetPartyStatus(id protocol.PartyID) (slow bool, invalidShares uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, _ := c.scheduler.GetHealth(time.Now(), id)
	return state != scheduler.Healthy, c.links[id-1].invalidResultCount
}
