package ordering

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/resolver"
	"github.com/purlane/custody/internal/replica/state"
)

// inspectedEnvelope is a prepared envelope with the result of the search on this party's disk.
type inspectedEnvelope struct {
	*state.Prepared
	resolution mempool.Resolution
}

// resolutionTasks has a task for each unresolved envelope that the mempool holds. It belongs to the loop.
type resolutionTasks struct {
	byDigest map[protocol.Digest]resolutionTask
	// unstarted has the envelopes that have been added since the last dispatchResolution.
	unstarted []inspectedEnvelope
	running   sync.WaitGroup
}

type resolutionTask struct {
	*resolver.Task
	cancel context.CancelFunc
}

func (t *resolutionTasks) removeTask(digest protocol.Digest) {
	if task, found := t.byDigest[digest]; found {
		task.cancel()
		delete(t.byDigest, digest)
	}
}

// inspectAll waits for the searches of envelopes, which overlap.
func inspectAll(envelopes []*state.Prepared, source *resolver.Resolver) []inspectedEnvelope {
	inspected := make([]inspectedEnvelope, len(envelopes))
	for i, prepared := range envelopes {
		resolution, _ := source.Inspect(prepared)
		inspected[i] = inspectedEnvelope{prepared, resolution}
	}
	return inspected
}

// dispatchResolution starts the new tasks, and gives all tasks what the mempool has learned for them.
func (h *Host) dispatchResolution(ctx context.Context, supplies []mempool.Supply) {
	tasks := &h.loop.tasks
	for _, envelope := range tasks.unstarted {
		if h.loop.prepared[envelope.Envelope.Digest] == envelope.Prepared {
			h.startTask(ctx, envelope)
		}
	}
	tasks.unstarted = nil
	for _, answer := range h.loop.pool.TakeProvenAnswers() {
		h.metrics.provenAnswers.Inc()
		if task, found := tasks.byDigest[answer.Digest]; found {
			task.AddAnswer(answer)
		}
	}
	for _, supply := range supplies {
		if task, found := tasks.byDigest[supply.Digest]; found {
			task.AddSupply(supply)
		}
	}
	h.metrics.unresolvedEnvelopes.Set(float64(len(tasks.byDigest)))
}

func (h *Host) startTask(ctx context.Context, envelope inspectedEnvelope) {
	l, digest, task := &h.loop, envelope.Envelope.Digest, h.resolver.NewTask(envelope.Prepared)
	ctx, cancel := context.WithCancel(ctx)
	l.tasks.byDigest[digest] = resolutionTask{task, cancel}
	l.tasks.running.Go(func() {
		task.Run(ctx, envelope.resolution, func(resolution mempool.Resolution) {
			h.postEvent(func(time.Time) {
				// The mempool may have dropped the envelope, and hold it again with another probe.
				if l.tasks.byDigest[digest].Task != task {
					return
				}
				l.pool.UpdateResolution(digest, resolution)
				if resolution.IsResolved() {
					l.tasks.removeTask(digest)
				}
			})
		})
	})
}
