package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"runtime"
	"slices"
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
	// poolDepthStep bounds a party's pool depth above the commitments that it has sent
	// on its connection. A returning party so fills a deep pool in steps of one round
	// trip, and its first results do not wait behind megabytes of commitments.
	poolDepthStep = 1024
	// minMaxTaskSize keeps the fixed cost of a session small, however scarce the nonces are.
	minMaxTaskSize = 32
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
	// Predecessor, unless nil, is the coordinator of the previous epoch, whose counters continue.
	Predecessor *Coordinator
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

	mutex                   sync.Mutex // guards the fields below and those of every task
	scheduler               *scheduler.Scheduler
	links                   [protocol.PartyCount]link
	connected, unresponsive protocol.PartySet
	tasks                   map[*scheduler.Task]*Task
	// superseded holds, by ID, the sessions of closed tasks that still wait for a result.
	superseded map[uint64]*Session
	poolDepth  int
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
		tasks:           make(map[*scheduler.Task]*Task),
		superseded:      make(map[uint64]*Session),
		poolDepth:       min(max(config.PoolDepth, minPoolDepth), wire.MaxPoolDepth),
	}
	c.metrics = newMetrics(config.Metrics, c, config.Predecessor)
	return c
}

// Run starts sessions until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-c.wake:
		}
		c.mutex.Lock()
		now := time.Now()
		output := c.scheduler.Schedule(now)
		maps.DeleteFunc(c.superseded, func(id uint64, _ *Session) bool { return !c.scheduler.IsSessionPending(id) })
		for id := protocol.PartyID(1); id.IsValid() && output.NeededNonceCount > 0; id++ {
			if c.connected.Contains(id) && !c.unresponsive.Contains(id) {
				c.links[id-1].reportShortage(now, output.NeededNonceCount)
			}
		}
		for _, scheduled := range output.Sessions {
			c.openSession(now, scheduled)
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

// SetUnresponsive names the parties that must get no session although they may be connected.
func (c *Coordinator) SetUnresponsive(unresponsive protocol.PartySet) {
	c.stepScheduler(func(time.Time) {
		c.unresponsive = unresponsive
		c.scheduler.SetAvailable(c.connected &^ c.unresponsive)
		for _, id := range c.connected.ListMembers() {
			c.updatePoolDepth(id)
		}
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

// GetMaxTaskSize returns the largest NonceCount that all present pools serve. A pool that
// opens later may serve only wire.BaseSigningItems, and then gets no session of a larger task.
//
// Beside hundreds of other coordinators it is the fair depth of the pools, if three parties announce one. Larger tasks
// of that many would displace one another's reservations.
func (c *Coordinator) GetMaxTaskSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var depths [protocol.PartyCount]int
	for i := range depths {
		depths[i] = cmp.Or(c.links[i].fairDepth, wire.MaxSigningItems)
	}
	slices.Sort(depths[:])
	return c.scheduler.LimitTaskSize(max(depths[protocol.WeakQuorum-1], minMaxTaskSize))
}

// PrepareKey checks key ahead of its first signature.
func (c *Coordinator) PrepareKey(key *frost.GroupKey) { c.verifier.PrepareKey(key) }
