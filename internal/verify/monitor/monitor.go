// Package monitor follows a custody log through the public API of all parties.
// It accepts only checkpoints that have a quorum and extend the last accepted
// one, and turns every signed checkpoint of another history into Evidence.
package monitor

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// DefaultMaxAge is the default of Config.MaxAge. An idle cluster renews its
// cosignatures every second, so most of it is allowance for clock skew.
const DefaultMaxAge = 2 * time.Minute

// Config configures a Monitor. Only Client is required.
type Config struct {
	Client *logclient.Client
	// StateDirectory holds the accepted checkpoint and the evidence files. If it
	// is empty, they are kept in memory and the monitor does no file I/O.
	StateDirectory string
	// InitialCheckpoint is a signed note to start from if no state is saved.
	InitialCheckpoint []byte
	// MaxAge is the age of the newest checkpoint at which the log is frozen.
	MaxAge time.Duration
	// Key selects a key whose entries to list.
	Key     *KeyConfig
	Metrics prometheus.Registerer
}

// Monitor is not safe for concurrent use. It starts no background goroutine.
type Monitor struct {
	client    *logclient.Client
	policy    *receipt.Policy
	maxAge    time.Duration
	directory *statedir.Directory // nil without a state directory
	follower  *keyFollower        // nil without a key
	metrics   *metrics            // nil without a registerer

	accepted *receipt.SignedCheckpoint // nil until the first valid checkpoint
	claims   []claim
	forks    []Fork
	// isDirty means that accepted or claims differ from the saved state.
	isDirty bool
}

// claim is a cosigned checkpoint without a quorum that could not be compared
// with the accepted one, typically because it is larger. It is kept until it can.
type claim struct {
	source     int // the witness whose URL served it
	checkpoint *receipt.SignedCheckpoint
}

// Fork is verified evidence that the monitor holds.
type Fork struct {
	Evidence *Evidence
	Verdict  *Verdict
	// Path is the evidence file, or empty if it is not stored.
	Path string
}

// New returns a monitor that resumes from the state directory, if there is one.
func New(config Config) (*Monitor, error) {
	m := &Monitor{client: config.Client, policy: config.Client.GetPolicy(), maxAge: cmp.Or(config.MaxAge, DefaultMaxAge)}
	var err error
	if config.Key != nil {
		if err = protocol.ValidateName("key ID", config.Key.ID); err != nil {
			return nil, err
		}
		m.follower = newKeyFollower(config.Client, config.Key)
	}
	if config.InitialCheckpoint != nil {
		if m.accepted, err = m.client.VerifyCheckpoint(config.InitialCheckpoint); err != nil {
			return nil, err
		}
		m.isDirty = true
	}
	if config.StateDirectory != "" {
		if m.directory, err = statedir.Open(config.StateDirectory); err != nil {
			return nil, err
		}
		if err := m.loadState(); err != nil {
			m.directory.Close()
			return nil, err
		}
	}
	if config.Metrics != nil {
		m.metrics = newMetrics(config.Metrics)
	}
	return m, nil
}

// Close unlocks the state directory.
func (m *Monitor) Close() error {
	if m.directory == nil {
		return nil
	}
	return m.directory.Close()
}

// ListForks returns the evidence that the monitor holds.
func (m *Monitor) ListForks() []Fork { return m.forks }

// RunPass polls all parties once. Whatever the parties do is in the report; an
// error means that ctx ended or that the state could not be saved.
func (m *Monitor) RunPass(ctx context.Context) (*Report, error) {
	current := newPass(ctx, m)
	current.advanceCheckpoint()
	current.compareCheckpoints()
	if err := cmp.Or(m.saveState(), ctx.Err()); err != nil {
		return nil, err
	}
	report := current.buildReport(time.Now())
	if m.follower != nil && m.accepted != nil {
		if m.follower.updateKey(ctx, m.accepted.Size, report); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if m.metrics != nil {
		m.metrics.recordReport(report)
	}
	return report, nil
}

// Run calls RunPass once per interval and passes each report to emit. It
// returns nil when ctx ends.
func (m *Monitor) Run(ctx context.Context, interval time.Duration, emit func(*Report)) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if report, err := m.RunPass(ctx); err == nil {
			emit(report)
		} else if ctx.Err() == nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}
