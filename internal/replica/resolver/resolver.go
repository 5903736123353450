package resolver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// maxSubmitterReads bounds one submitter's part of the queue for the archive, so the submitters take turns.
	maxSubmitterReads = 64
	maxRetryDelay     = time.Second
	// A finalized envelope is reported as blocked once it has waited for its entries for blockedTimeout.
	blockedTimeout = 5 * time.Second
)

// Resolver is safe for concurrent use.
type Resolver struct {
	store         *storage.Store
	machine       *state.Machine
	reportBlocked func() (withdraw func())
	// permits maps the ID of each submitter with an accepted envelope to its *submitterPermits.
	permits sync.Map
}

// submitterPermits count the chunks that are being fetched for one submitter. Its envelopes get them in order.
type submitterPermits struct{ archive, peers *semaphore.Weighted }

func (t *Task) getPermits() *submitterPermits {
	created := &submitterPermits{semaphore.NewWeighted(maxSubmitterReads), semaphore.NewWeighted(storage.MaxHoldChunkCount)}
	stored, _ := t.resolver.permits.LoadOrStore(t.prepared.Envelope.SubmitterID, created)
	return stored.(*submitterPermits)
}

// New returns a resolver for the envelopes that machine prepares. reportBlocked is transfer.Service.ReportBlocked.
func New(store *storage.Store, machine *state.Machine, reportBlocked func() (withdraw func())) *Resolver {
	return &Resolver{store: store, machine: machine, reportBlocked: reportBlocked}
}

// Inspect returns what the search on this party's disk has found so far, and the envelope's old positions.
// It waits for that search, but for no peer, archive or repair.
func (r *Resolver) Inspect(prepared *state.Prepared) (resolution mempool.Resolution, oldPositions []uint32) {
	found := r.inspectProbe(prepared)
	resolution = mempool.Resolution{
		NeedsEntries: found.UnreadCount > 0, OldChunkCount: found.OldChunkCount,
		ScatteredChunkCount: found.ScatteredChunkCount, MayBeScattered: found.MayBeScattered,
	}
	if found.Prefix.Size > 0 {
		resolution.Question = &matches.Question{Prefix: found.Prefix, Digest: prepared.Envelope.Digest, KeysDigest: found.KeysDigest}
	}
	return resolution, r.machine.ListRequestPositions(prepared, found.OldPositions)
}

func (r *Resolver) inspectProbe(prepared *state.Prepared) storage.ProbeState {
	probe := r.machine.GetProbe(prepared)
	if probe == nil {
		return storage.ProbeState{}
	}
	return r.store.InspectProbe(probe, prepared.Envelope.NotAfterMS)
}

// Task resolves one envelope. Its methods other than Run do not block.
type Task struct {
	resolver *Resolver
	prepared *state.Prepared
	answers  chan matches.Answer
	// supplySignal follows each change of supply, which is nil until a peer claims to hold the entries.
	supply       atomic.Pointer[mempool.Supply]
	supplySignal chan struct{}
	// finalized ends with the first supply that says so.
	finalized     context.Context
	markFinalized context.CancelFunc
}

// NewTask returns a task that does nothing before Run.
func (r *Resolver) NewTask(prepared *state.Prepared) *Task {
	task := &Task{resolver: r, prepared: prepared, answers: make(chan matches.Answer, 1), supplySignal: make(chan struct{}, 1)}
	task.finalized, task.markFinalized = context.WithCancel(context.Background())
	return task
}

// AddAnswer takes the envelope's element of mempool.Core.TakeProvenAnswers.
func (t *Task) AddAnswer(answer matches.Answer) {
	select {
	case t.answers <- answer:
	default:
	}
}

// AddSupply takes an element of mempool.Output.Supplies.
func (t *Task) AddSupply(supply mempool.Supply) {
	t.supply.Store(&supply)
	if supply.IsFinalized {
		t.markFinalized()
	}
	wait.SendSignal(t.supplySignal)
}

// Run returns once the envelope is resolved or ctx has ended. It calls report with each Resolution
// that the mempool needs after known, the one that it has.
func (t *Task) Run(ctx context.Context, known mempool.Resolution, report func(mempool.Resolution)) {
	store := t.resolver.store
	for isAsking := known.Question != nil; ctx.Err() == nil; {
		resolution, _ := t.resolver.Inspect(t.prepared)
		switch {
		case resolution.IsResolved():
			report(resolution)
			return
		case resolution.NeedsEntries:
			t.fetchEntries(ctx)
		case !isAsking:
			report(resolution)
			isAsking = true
		default:
			select {
			case answer := <-t.answers:
				store.AddAnswer(t.resolver.machine.GetProbe(t.prepared), answer)
			case <-store.GetIndexCompleted():
				report(mempool.Resolution{NeedsEntries: true})
			case <-ctx.Done():
			}
		}
	}
}

// fetchEntries uses the own archive and the peers at the same time, until one has supplied the entries.
func (t *Task) fetchEntries(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var fetchers sync.WaitGroup
	for _, fetch := range []func(context.Context){t.fetchFromArchive, t.fetchFromPeers, t.watchFinalized} {
		fetchers.Go(func() {
			fetch(ctx)
			cancel()
		})
	}
	fetchers.Wait()
	cancel()
}

// attemptFetch reports whether the envelope needs no further entry now.
func (t *Task) attemptFetch(ctx context.Context, reach storage.Reach) bool {
	// The store reports its own failures, and every other error ends with a later attempt.
	_ = t.resolver.store.CompleteProbe(ctx, t.resolver.machine.GetProbe(t.prepared), t.prepared.Envelope.NotAfterMS, reach)
	return t.resolver.inspectProbe(t.prepared).UnreadCount == 0
}

// fetchFromArchive also finds the entries once corrupt data has been repaired.
func (t *Task) fetchFromArchive(ctx context.Context) {
	permits := t.getPermits().archive
	for backoff := (wait.Backoff{Min: health.MinRetryDelay, Max: maxRetryDelay}); ; {
		readCount := int64(min(t.resolver.inspectProbe(t.prepared).UnreadCount, maxSubmitterReads))
		if permits.Acquire(ctx, readCount) != nil {
			return
		}
		isDone := t.attemptFetch(ctx, storage.ReachOwnArchive)
		permits.Release(readCount)
		if isDone || backoff.Sleep(ctx) != nil {
			return
		}
	}
}

// fetchFromPeers asks for the chunks on the peers' disks, after each acknowledgement. Only a finalized envelope may make
// a peer wait for its archive: that peer's other answers queue behind it, and it resolves a pending envelope by itself.
func (t *Task) fetchFromPeers(ctx context.Context) {
	var retry <-chan time.Time
	for backoff := (wait.Backoff{Min: health.MinRetryDelay, Max: maxRetryDelay}); ; {
		select {
		case <-ctx.Done():
			return
		case <-t.supplySignal:
		case <-retry:
		}
		supply := t.supply.Load()
		if t.attemptFetchFromHolders(ctx) || supply.IsFinalized && t.attemptFetch(ctx, storage.ReachIntake) {
			return
		}
		if supply.HasHonestHolder {
			retry = time.After(backoff.NextDelay())
		}
	}
}

// attemptFetchFromHolders waits for the submitter's earlier envelopes unless this one is finalized. So a
// flood of pending envelopes neither fills the link nor delays the ones that a block needs.
func (t *Task) attemptFetchFromHolders(ctx context.Context) bool {
	waitCtx, cancel := context.WithCancel(t.finalized)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	permits, readCount := t.getPermits().peers, int64(min(t.resolver.inspectProbe(t.prepared).UnreadCount, storage.MaxHoldChunkCount))
	if permits.Acquire(waitCtx, readCount) == nil {
		defer permits.Release(readCount)
	}
	return t.attemptFetch(ctx, storage.ReachHolders)
}

// watchFinalized reports the envelope as blocked if the peers have evicted its chunks and no archive answers.
// Corrupt data is no reason: a snapshot would only interrupt its repair.
func (t *Task) watchFinalized(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-t.finalized.Done():
	}
	if wait.SleepFor(ctx, blockedTimeout) == nil && t.resolver.inspectProbe(t.prepared).NeedsRemoteEntries {
		defer t.resolver.reportBlocked()()
	}
	<-ctx.Done()
}
