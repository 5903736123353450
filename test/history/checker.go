package history

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"math"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// These values restate the promises, so that a change to the product's constants is a violation.
const (
	partyCount      = 7
	quorumSize      = 5
	payoutGroupSize = 4
	saltSize        = 16
)

// queueCapacity is the number of observations that may wait for a worker.
const queueCapacity = 1 << 17

// Config describes the cluster under test.
type Config struct {
	// Policy is the content of policy.txt. Its witness lines give the parties' numbers and URLs.
	Policy []byte
	// Honest holds the parties that never lie. They may crash and lose their disks.
	Honest protocol.PartySet
	// FirstIndex is the size of the log before the recorded clients began, or 0 if
	// it had no request. Entries below it need no recorded sender.
	FirstIndex uint64
	// Limits holds the spending limits in force.
	Limits []Limit
	// MaxKeys holds the max-keys of each namespace, by prefix.
	MaxKeys map[string]int
	// WorkerCount is the number of verifying goroutines; the default is GOMAXPROCS.
	WorkerCount int
}

// tick is a time in units of tickDuration since New, rounded down. It covers four days.
type tick uint32

const (
	tickDuration      = 100 * time.Microsecond
	never        tick = math.MaxUint32
)

func (t tick) String() string { return (time.Duration(t) * tickDuration).String() }

// digest is a 64-bit hash with a seed that the cluster does not know.
type digest uint64

// interval is a period without quorum.
type interval struct{ begin, end tick }

// Checker holds one history. Its methods are safe for concurrent use.
type Checker struct {
	config     Config
	verifier   *checkpointVerifier
	httpClient *http.Client
	start      time.Time
	seed       maphash.Seed

	queueMutex sync.RWMutex // guards isFinished and the closing of queue
	isFinished bool
	queue      chan func()
	workers    sync.WaitGroup

	reportMutex sync.Mutex // guards report; it is locked after mutex
	report      Report

	mutex sync.Mutex // guards the fields below
	// heads holds every tree head that a quorum or an honest party signed, by size.
	heads map[uint64]observedHead
	// indexes maps an acknowledged request ID to its log index.
	indexes map[digest]uint64
	pages   map[uint64]*acknowledgementPage
	// signatures maps a final nonce point to its signature and entry.
	signatures map[digest]digest
	// failures holds the calls without a receipt, by request ID.
	failures map[digest][]failure
	// sentCancellations holds the request IDs with a cancellation that was not refused.
	sentCancellations map[digest]bool
	// creations holds the calls for each derived key, by key ID.
	creations map[digest]*creation
	// payments holds what each sent content pays, if there are limits.
	payments map[digest]payment
	// consents holds the approvals of each content.
	consents map[digest][]consent
	// releases holds the first share that a signer released for a request ID.
	releases map[digest]release
	// commitments tells, for each announced nonce commitment, whether it has a share.
	commitments        map[digest]bool
	withoutQuorum      []interval
	latencies          latencySeries
	lastAcknowledgedID string
}

// New returns a Checker with running workers, which Finish or Close stops.
func New(config Config) (*Checker, error) {
	if config.Honest.Count() < quorumSize {
		return nil, fmt.Errorf("Config.Honest has %d parties, expected at least %d", config.Honest.Count(), quorumSize)
	}
	verifier, err := parsePolicy(config.Policy)
	if err != nil {
		return nil, err
	}
	c := &Checker{
		config: config, verifier: verifier, start: time.Now(), seed: maphash.MakeSeed(), queue: make(chan func(), queueCapacity),
		httpClient: &http.Client{
			Transport: &http.Transport{MaxIdleConnsPerHost: 2 * downloadWindow}, Timeout: 30 * time.Second,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		heads: make(map[uint64]observedHead), indexes: make(map[digest]uint64), pages: make(map[uint64]*acknowledgementPage),
		signatures: make(map[digest]digest), failures: make(map[digest][]failure), releases: make(map[digest]release),
		creations: make(map[digest]*creation), sentCancellations: make(map[digest]bool), payments: make(map[digest]payment), consents: make(map[digest][]consent),
		commitments: make(map[digest]bool), report: Report{ViolationCounts: make(map[Check]int), Counts: make(map[Counter]int)},
	}
	for range cmp.Or(config.WorkerCount, runtime.GOMAXPROCS(0)) {
		c.workers.Go(func() {
			for check := range c.queue {
				check()
			}
		})
	}
	return c, nil
}

// enqueueCheck passes check to a worker. It drops nothing before Close, so it blocks
// while the queue is full.
func (c *Checker) enqueueCheck(check func()) {
	c.queueMutex.RLock()
	defer c.queueMutex.RUnlock()
	if c.isFinished {
		return
	}
	select {
	case c.queue <- check:
	default:
		c.addCount(BlockedRecords, 1)
		c.queue <- check
	}
}

// Close waits for the queued checks and ignores later observations.
func (c *Checker) Close() {
	c.queueMutex.Lock()
	if !c.isFinished {
		c.isFinished = true
		close(c.queue)
	}
	c.queueMutex.Unlock()
	c.workers.Wait()
	c.httpClient.CloseIdleConnections()
}

// DeclareNoQuorum states that at most four parties were reachable from begin to end.
func (c *Checker) DeclareNoQuorum(begin, end time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.withoutQuorum = append(c.withoutQuorum, interval{c.convertTime(begin), c.convertTime(end)})
}

// Finish ends the recording, downloads the log from every honest party and runs
// the remaining checks. Every call must have been recorded, and the monitors
// stopped. A party that cannot serve the log before ctx ends is a violation.
func (c *Checker) Finish(ctx context.Context) *Report {
	c.Close()
	defer c.httpClient.CloseIdleConnections()
	c.checkFinalLogs(ctx)
	c.checkCosignatureTimes()
	return c.GetReport()
}

func (c *Checker) convertTime(t time.Time) tick { return tick(max(0, t.Sub(c.start)/tickDuration)) }

func (c *Checker) hashBytes(data []byte) digest { return digest(maphash.Bytes(c.seed, data)) }

func (c *Checker) hashID(id string) digest { return digest(maphash.String(c.seed, id)) }

func (c *Checker) hashPair(first, second digest) digest {
	return digest(maphash.Comparable(c.seed, [2]digest{first, second}))
}

func (c *Checker) hashContent(keyID string, message []byte) digest {
	return c.hashPair(c.hashID(keyID), c.hashBytes(message))
}
