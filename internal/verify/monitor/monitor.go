// Package monitor follows a custody log through the public API of all parties.
// It accepts only checkpoints that have a quorum and extend the last accepted
// one, and turns every signed checkpoint of another history into Evidence.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/platform/wait"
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
	// Keys selects the keys whose entries to list.
	Keys    *KeyConfig
	Metrics prometheus.Registerer
}

// Monitor is not safe for concurrent use. Only a request for a checkpoint can outlive
// RunPass, until its timeout or the end of the context.
type Monitor struct {
	client    *logclient.Client
	poller    *logclient.Poller[*receipt.SignedCheckpoint]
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
	m := &Monitor{client: config.Client, poller: config.Client.NewPoller(), policy: config.Client.GetPolicy(), maxAge: cmp.Or(config.MaxAge, DefaultMaxAge)}
	var err error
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
	if config.Keys != nil {
		state, err := loadKeys(m.directory, config.Keys)
		if err == nil {
			m.follower, err = newKeyFollower(config.Client, config.Keys, state)
		}
		if err != nil {
			return nil, errors.Join(err, m.Close())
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

// pendingPollInterval is how often RunPass reads the merchant's files while an
// entry is in its grace period.
const pendingPollInterval = 250 * time.Millisecond

// RunPass polls all parties once, reads the keys up to the accepted checkpoint,
// and waits until each entry is expected or its grace period has ended. Whatever
// the parties do is in the report; an error means that ctx ended, or that the
// state could not be saved or an entry emitted.
func (m *Monitor) RunPass(ctx context.Context) (*Report, error) {
	report, err := m.runPass(ctx, func() {
		m.follower.waitForTasks(context.WithoutCancel(ctx))
		for m.follower.countPending() > 0 && wait.SleepFor(ctx, pendingPollInterval) == nil {
			m.follower.reloadFiles(ctx)
		}
	})
	return report, cmp.Or(err, m.stopFollower(ctx))
}

// runPass calls waitForKeys after starting the follower's tasks, if there are any.
func (m *Monitor) runPass(ctx context.Context, waitForKeys func()) (*Report, error) {
	current := newPass(ctx, m)
	current.advanceCheckpoint()
	current.compareCheckpoints()
	if err := cmp.Or(m.saveState(), ctx.Err()); err != nil {
		return nil, err
	}
	report := current.buildReport(time.Now())
	report.Epoch = m.policy.Epoch
	if m.follower != nil && m.accepted != nil {
		m.follower.startTasks(ctx, m.accepted.Checkpoint)
		waitForKeys()
		if err := cmp.Or(ctx.Err(), m.follower.addFindings(report, time.Now())); err != nil {
			return nil, err
		}
	}
	if m.metrics != nil {
		m.metrics.recordReport(report)
	}
	return report, nil
}

// stopFollower waits for the follower's tasks and saves their progress.
func (m *Monitor) stopFollower(ctx context.Context) error {
	if m.follower == nil {
		return nil
	}
	m.follower.waitForTasks(context.WithoutCancel(ctx))
	return m.follower.saveKeys(m.directory)
}

// Run polls all parties once per interval and passes each report to emit. A pass
// waits half an interval for the keys, whose reading then continues in the
// background. Run returns nil when ctx ends.
func (m *Monitor) Run(ctx context.Context, interval time.Duration, emit func(*Report) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		err = cmp.Or(err, m.stopFollower(ctx))
	}()
	for nextPass := time.Now(); wait.SleepUntil(ctx, nextPass) == nil; {
		nextPass = time.Now().Add(interval)
		report, err := m.runPass(ctx, func() {
			waitCtx, cancelWait := context.WithTimeout(ctx, interval/2)
			defer cancelWait()
			m.follower.waitForTasks(waitCtx)
		})
		if ctx.Err() != nil {
			return nil
		}
		if err == nil {
			err = emit(report)
		}
		if err == nil && m.follower != nil && time.Since(m.follower.savedAt) > keysSaveInterval {
			err = m.follower.saveKeys(m.directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
