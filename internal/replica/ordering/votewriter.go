package ordering

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

const (
	// maxPendingOutputs bounds the outputs that wait for an fsync to start, and those that wait
	// for each running one. Beyond it the loop takes no more events.
	maxPendingOutputs = 1024
	// markerSyncDelay is the time without a write after which the vote log's last sync marker
	// gets an fsync of its own. Under load the next write comes sooner.
	markerSyncDelay = 100 * time.Millisecond
	// minOverlapDelay keeps a fast disk at one fsync at a time.
	minOverlapDelay = 5 * time.Millisecond
)

// voteSync is a running fsync of the vote log, and the outputs that wait for it.
type voteSync struct {
	outputs   []consensus.Output
	startedAt time.Time
	result    chan error
}

// voteWriter persists the records of all waiting outputs with one fsync, and only then sends their
// messages, in order. The next fsync may start halfway through a slow one, which halves the wait for it.
type voteWriter struct {
	host *Host
	// running is oldest first. waiting is empty, or starts with an output that no running fsync can release.
	running []*voteSync
	waiting []consensus.Output
	// lastDuration is that of the last fsync. markerDueAt is zero once its marker has had one too.
	lastDuration time.Duration
	markerDueAt  time.Time
}

// writeVotes returns once no fsync is running, so that the next Host can open the vote log.
func (h *Host) writeVotes(ctx context.Context) error {
	w := &voteWriter{host: h, markerDueAt: time.Now().Add(markerSyncDelay)}
	err := w.writeOutputs(ctx)
	for _, running := range w.running {
		err = errors.Join(err, <-running.result)
	}
	if err != nil {
		return fmt.Errorf("write the vote log: %w", err)
	}
	return nil
}

func (w *voteWriter) writeOutputs(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		startAt, isPlanned := w.planNextSync()
		if isPlanned && !time.Now().Before(startAt) {
			if err := w.startSync(); err != nil {
				return err
			}
			continue
		}
		timer.Stop()
		if isPlanned {
			timer.Reset(time.Until(startAt))
		}
		outputs, result := w.host.outputs, chan error(nil)
		if len(w.running) > 0 {
			result = w.running[0].result
		}
		if len(w.waiting) > 0 {
			outputs = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case output := <-outputs:
			w.addOutput(output)
		case err := <-result:
			ended := w.running[0]
			w.running = w.running[1:]
			if err != nil {
				return err
			}
			w.releaseOutputs(ended)
		}
	}
}

// planNextSync returns when the next fsync starts, unless another event comes first.
func (w *voteWriter) planNextSync() (startAt time.Time, isPlanned bool) {
	switch {
	case len(w.running) == 0 && len(w.waiting) == 0:
		return w.markerDueAt, !w.markerDueAt.IsZero()
	case len(w.running) == 0:
		return time.Time{}, true
	default:
		startAt = w.running[len(w.running)-1].startedAt.Add(w.lastDuration/durable.MaxConcurrentSyncs + minOverlapDelay)
		return startAt, len(w.waiting) > 0 && len(w.running) < durable.MaxConcurrentSyncs
	}
}

// addOutput lets an output without records wait only for the earlier ones.
func (w *voteWriter) addOutput(output consensus.Output) {
	switch lastIndex := len(w.running) - 1; {
	case len(output.Records) > 0 || lastIndex >= 0 && len(w.running[lastIndex].outputs) >= maxPendingOutputs:
		w.waiting = append(w.waiting, output)
	case lastIndex >= 0:
		w.running[lastIndex].outputs = append(w.running[lastIndex].outputs, output)
	default:
		w.host.sendConsensus(output.Messages)
	}
}

// startSync writes the records of the waiting outputs. Without any outputs it syncs the marker.
func (w *voteWriter) startSync() error {
	log := w.host.voteLog
	started := &voteSync{outputs: w.waiting, startedAt: time.Now(), result: make(chan error, 1)}
	w.waiting, w.markerDueAt = nil, time.Time{}
	for range len(w.host.outputs) {
		started.outputs = append(started.outputs, <-w.host.outputs)
	}
	syncLog := log.Sync
	var err error
	switch records, isReplacement := collectRecords(started.outputs); {
	case isReplacement:
		err = log.Replace(records)
	case len(records) > 0:
		err = log.Append(records...)
	default:
		syncLog = log.SyncMarker
	}
	if err != nil {
		return err
	}
	w.running = append(w.running, started)
	go func() { started.result <- syncLog() }()
	return nil
}

func collectRecords(outputs []consensus.Output) (records [][]byte, isReplacement bool) {
	for _, output := range outputs {
		if output.ReplaceRecords {
			records, isReplacement = nil, true
		}
		records = append(records, output.Records...)
	}
	return records, isReplacement
}

func (w *voteWriter) releaseOutputs(ended *voteSync) {
	now := time.Now()
	w.lastDuration = now.Sub(ended.startedAt)
	for _, output := range ended.outputs {
		w.host.sendConsensus(output.Messages)
		if len(output.Records) > 0 {
			w.markerDueAt = now.Add(markerSyncDelay)
			w.host.durableSequence.Store(output.Sequence)
			wait.SendSignal(w.host.sequenceSignal)
		}
	}
	wait.SendSignal(w.host.syncSignal)
}

func (h *Host) sendConsensus(messages []consensus.Outgoing) {
	for _, message := range messages {
		h.config.Consensus.Send(message.To, message.Data)
	}
}
