// Package monitor follows a custody log through the public API of all parties.
// It accepts only checkpoints that have a quorum and extend the last accepted
// one, and turns every signed checkpoint of another history into Evidence.
//
// Each pass polls all parties, compares their checkpoints with the accepted one by consistency
// proofs, and saves the result in the state directory. A signed checkpoint that cannot be compared
// yet is kept as unconfirmed until it can.
//
// A monitor can also follow keys. It walks each key's chain of previous_index back to the head that
// it knew, and compares the new entries with the merchant's files. That work runs in background
// tasks, and writes have a timeout, so that neither a large file nor a blocked disk withholds the
// report of a fork.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// Config configures a Monitor. Only Client is required.
type Config struct {
	Client *logclient.Client
	// StateDirectory holds the accepted checkpoint and the evidence files. If it
	// is empty, they are kept in memory and the monitor does no file I/O.
	StateDirectory string
	// InitialCheckpoint is a signed note to start from if no state is saved.
	InitialCheckpoint []byte
	// MaxAge is the age of the newest checkpoint at which the log is frozen; logclient.MaxCheckpointAge by default.
	MaxAge time.Duration
	// Keys selects the keys whose entries to list.
	Keys *KeyConfig
	// EmitMembership, if set, makes the monitor follow the epochs, and receives the start of each.
	EmitMembership func(*MembershipChange) error
	// LateAnswerTimeout is how long RunPass waits for the parties that are slower than a
	// quorum. Without it, their answers are compared in a later pass.
	LateAnswerTimeout time.Duration
	Metrics           prometheus.Registerer
}

// Monitor is not safe for concurrent use. Only a request for a checkpoint can outlive
// RunPass, until its timeout or the end of the context.
type Monitor struct {
	client            *logclient.Client
	poller            *logclient.Poller[*receipt.SignedCheckpoint]
	policy            *receipt.Policy
	maxAge            time.Duration
	directory         *stateDirectory // nil without a state directory
	follower          *keyFollower    // nil without a key
	metrics           *metrics        // nil without a registerer
	lateAnswerTimeout time.Duration
	epochState

	accepted    *receipt.SignedCheckpoint // nil until the first valid checkpoint
	unconfirmed []unconfirmedCheckpoint
	forks       []Fork
	// isDirty means that accepted, unconfirmed or the policy differ from the saved state.
	isDirty bool
}

// New returns a monitor that resumes from the state directory, if there is one.
func New(config Config) (*Monitor, error) {
	m := &Monitor{maxAge: cmp.Or(config.MaxAge, logclient.MaxCheckpointAge), lateAnswerTimeout: config.LateAnswerTimeout}
	m.setClient(config.Client)
	m.epochState = newEpochState(m.policy, config.EmitMembership)
	var err error
	if config.InitialCheckpoint != nil {
		if m.accepted, err = m.client.VerifyCheckpoint(config.InitialCheckpoint); err != nil {
			return nil, err
		}
		m.isDirty = true
	}
	if config.StateDirectory != "" {
		if m.directory, err = openStateDirectory(config.StateDirectory); err != nil {
			return nil, err
		}
		if err := m.loadState(); err != nil {
			m.directory.Close()
			return nil, err
		}
	}
	if config.Keys != nil {
		state, err := loadKeys(m.directory, m.policy)
		if err == nil {
			m.follower, err = newKeyFollower(m.client, config.Keys, state)
		}
		if err == nil {
			err = errors.Join(m.follower.loadOutcomes(m.directory), m.follower.loadSegments(m.directory), m.follower.loadRecentReceipts())
		}
		if err != nil {
			return nil, errors.Join(err, m.Close())
		}
	}
	// No pass may save the configured policy before its epoch is listed.
	if m.unlistedChange != nil && m.emitMembership != nil {
		if err := m.emitMembership(m.unlistedChange); err != nil {
			return nil, errors.Join(err, m.Close())
		}
	}
	if config.Metrics != nil {
		m.metrics = newMetrics(config.Metrics)
	}
	return m, nil
}

func (m *Monitor) setClient(client *logclient.Client) {
	m.client, m.poller, m.policy = client, client.NewPoller(), client.GetPolicy()
	if m.follower != nil {
		m.follower.client.Store(client)
		m.follower.changesStartedAt = time.Time{}
	}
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

// RunPass polls all parties, reads the keys up to the accepted checkpoint, and waits
// until each entry is expected or its grace period has ended. Whatever the parties and
// the disk do is in the report. An error means that ctx ended, that an entry could not be
// emitted, or that the epochs conflict. A report with a fork is returned even then.
func (m *Monitor) RunPass(ctx context.Context) (*Report, error) {
	_, epochErr := m.followEpochs(ctx)
	current, confirmErr := m.pollInConfirmedEpoch(ctx, m.pollAllParties)
	report, err := m.finishPass(current, func() {
		m.follower.waitForTasks(ctx)
		// A fork must not wait for a grace period. The next run resolves the pending entries.
		for !m.follower.hasFork.Load() && m.follower.hasPendingEntries() && wait.SleepFor(ctx, pendingPollInterval) == nil {
			if !m.follower.waitForReload(ctx, *m.follower.startReloadTask(ctx)) {
				break
			}
		}
		m.follower.waitForLogTasks(context.WithoutCancel(ctx))
		m.follower.saveKeys(m.directory)
	})
	if err = cmp.Or(err, epochErr, confirmErr); err != nil && !report.HasAlert(AlertFork) {
		return nil, err
	}
	m.recordMetrics(report)
	return report, err
}

// pollAllParties is pollParties for a single pass.
func (m *Monitor) pollAllParties(ctx context.Context) *pass {
	current := m.pollParties(ctx)
	// No later pass will compare a slow party's answer, or confirm a new checkpoint.
	if m.lateAnswerTimeout > 0 && m.poller.WaitForOpenRequests(ctx, m.lateAnswerTimeout) {
		current = m.pollParties(ctx)
	}
	if dueAt := m.getUnconfirmedDueTime(); dueAt.After(current.startedAt) && wait.SleepUntil(ctx, dueAt) == nil {
		current = m.pollParties(ctx)
	}
	return current
}

// finishPass calls waitForKeys after starting the follower's tasks, if there are any.
// It returns the report with an error too.
func (m *Monitor) finishPass(current *pass, waitForKeys func()) (report *Report, err error) {
	report = current.buildReport(time.Now())
	if m.follower != nil && m.accepted != nil && current.ctx.Err() == nil {
		m.follower.hasFork.Store(report.HasAlert(AlertFork))
		m.follower.startTasks(current.ctx, m.accepted.Checkpoint)
		waitForKeys()
		err = m.follower.addFindings(report, time.Now())
	}
	return report, cmp.Or(current.ctx.Err(), err)
}

func (m *Monitor) recordMetrics(report *Report) {
	if m.metrics != nil {
		m.metrics.recordReport(report)
	}
}

// saveProgress waits for the follower's tasks, whose context must have ended, and saves
// everything that no pass has saved.
func (m *Monitor) saveProgress(ctx context.Context) error {
	m.keepLateAnswers()
	err := m.saveState()
	if m.follower == nil {
		return err
	}
	m.follower.waitForLogTasks(context.WithoutCancel(ctx))
	m.follower.saveKeys(m.directory)
	return errors.Join(err, m.follower.saveErr)
}

// Run polls all parties once per interval and passes each report to emit. A pass
// waits half an interval for the keys, whose reading then continues in the
// background. Run returns nil when ctx ends, unless the state cannot be saved then.
func (m *Monitor) Run(ctx context.Context, interval time.Duration, emit func(*Report) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		err = cmp.Or(err, m.saveProgress(ctx))
	}()
	_, epochErr := m.followEpochs(ctx)
	for nextPass := time.Now(); wait.SleepUntil(ctx, nextPass) == nil; {
		nextPass = time.Now().Add(interval)
		current, confirmErr := m.pollInConfirmedEpoch(ctx, m.pollParties)
		epochErr = cmp.Or(epochErr, confirmErr)
		report, err := m.finishPass(current, func() {
			waitCtx, cancelWait := context.WithTimeout(ctx, interval/2)
			defer cancelWait()
			m.follower.waitForTasks(waitCtx)
			if m.follower.saveErr != nil || time.Now().After(m.follower.saveDueAt) {
				m.follower.saveKeys(m.directory)
			}
		})
		if ctx.Err() != nil {
			// The report is incomplete, but may be the only copy of a fork.
			if current.saveErr != nil && report.HasAlert(AlertFork) {
				return emit(report)
			}
			return nil
		}
		if err == nil && epochErr == nil && (len(report.Alerts) > 0 || time.Since(m.epochCheckedAt) > epochCheckInterval) {
			var hasNewEpoch bool
			hasNewEpoch, epochErr = m.followEpochs(ctx)
			// The report was made under an outdated policy. Its lasting alerts are in the next one.
			if hasNewEpoch && epochErr == nil {
				nextPass = time.Now()
				continue
			}
		}
		if m.follower != nil && m.follower.hasUnsavedContradiction.Load() {
			m.follower.saveKeys(m.directory)
		}
		m.recordMetrics(report)
		if err := errors.Join(emit(report), err, epochErr); err != nil {
			return err
		}
	}
	return nil
}
