package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	defaultMaxKeyLag = 10 * time.Second
	// minStallTimeout allows for a pipe whose writer runs a long query before its first line.
	minStallTimeout = 5 * time.Minute
	// A walk over more than historyDistance log entries can fetch full pages. Few
	// run at a time, or they would time out in the parties' bandwidth queues.
	historyDistance = 100_000
	maxHistoryWalks = logclient.MaxConcurrentWalks
	maxRecentWalks  = 256
	// maxListedIDs bounds the examples in an alert, and the alerts about single keys.
	maxListedIDs = 5
)

// KeyConfig selects the merchant's view of some keys.
type KeyConfig struct {
	// IDs holds key IDs and namespaces. A key in one of those namespaces is followed only as a part of it.
	IDs []string
	// The files list the payouts that the merchant knows: as receipts, as one request
	// ID a line, and as payout files. Each is read again when it changes, and a pipe only once. If all are
	// empty, no payout is reported as unknown. If one of the last two is set, a
	// receipt alone makes no payout known. ExpectedFiles requires ReceiptsFile.
	ReceiptsFile, ExpectedIDsFile string
	ExpectedFiles                 []string
	// ReadExpected calls visit with each valid payout of input, the content of one of ExpectedFiles, even if it then fails.
	ReadExpected func(ctx context.Context, input io.Reader, visit RowVisitor) error
	// IsRefusedByLog is optional, and is asked about each of the different valid rows that two files have for one ID. Such a row does not count.
	IsRefusedByLog func(ctx context.Context, requestID, terms string) (bool, error)
	// NormalizeMessage, if set, converts a message to the form in which it is compared.
	NormalizeMessage func(message []byte) []byte
	// GracePeriod is how long after an entry's time the files may fail to list it.
	GracePeriod time.Duration
	// MaxLag is how far the reading of a key may be behind the log; 10 s by default.
	MaxLag time.Duration
	// EmitEntries receives each entry once it is expected or its grace period has
	// ended. A crash can repeat entries. An error stops the monitor.
	EmitEntries func([]*KeyEntry) error
	// EmitChanges, if set, receives the changes of each proposal that concerns the keys,
	// in the same way. The proposals are read once in each period of MaxLag.
	EmitChanges func([]Change) error
}

func (c *KeyConfig) getMaxLag() time.Duration { return cmp.Or(c.MaxLag, defaultMaxKeyLag) }

func (c *KeyConfig) getReadTimeout() time.Duration { return c.GracePeriod + c.getMaxLag() }

func (c *KeyConfig) hasFiles() bool { return c.ReceiptsFile != "" || c.ExpectedIDsFile != "" }

// keyFollower reads the keys' chains and the merchant's files in background
// tasks, so that neither can delay the polling of checkpoints.
type keyFollower struct {
	// client is that of the current epoch.
	client   atomic.Pointer[logclient.Client]
	config   *KeyConfig
	keys     []*keyState // in the order of config.IDs
	keysByID map[string]*keyState
	// namespaces holds those of keys that are namespaces.
	namespaces                        protocol.PrefixMap[*keyState]
	historySlots, recentSlots         chan struct{}
	reloadTask, pollTask, changesTask task
	changesStartedAt                  time.Time
	// hasFork is true while the report of the current pass has a fork.
	hasFork atomic.Bool
	// hasReadData is set whenever reloadTask has read from a file, and cleared when progressAt is updated.
	hasReadData atomic.Bool
	// hasUnsavedContradiction means that an unknown payout's RowHash is not saved. No later run could restore it.
	hasUnsavedContradiction atomic.Bool
	// stallTimeout is how long a wait for reloadTask lasts without new data.
	stallTimeout time.Duration
	// files belongs to reloadTask, except for the sets of IDs, which mutex guards.
	files     merchantFiles
	saveDueAt time.Time
	saveErr   error
	// savedHashes is the content of outcomes.json, and requiredHashes the part of it that the saved keys.json needs.
	savedHashes, requiredHashes map[string]messageHash

	mutex sync.Mutex // guards the fields below and each keyState but its walkTask
	state savedKeys
	// filesReadAt is when the last finished reload began.
	filesReadAt time.Time
	// reloadStartedAt is when the running reload began, or zero.
	reloadStartedAt time.Time
	// progressAt is when a wait last noticed new data.
	progressAt time.Time
	// hasReadFiles is true once each file has been read, at least in part. Until then no entry is matched.
	hasReadFiles bool
	// hasAllRows is false if the last finished reload could not read the whole payout file.
	hasAllRows bool
	// hasNewRows is true if the payout file has been read since its rows were last compared with segments.
	hasNewRows bool
	segments   segmentStore
	recent     recentReceipts
	// omitters reported a head below the agreed one since the last report.
	omitters                      receipt.WitnessSet
	filesErr, changesErr, emitErr error
}

func newKeyFollower(client *logclient.Client, config *KeyConfig, state savedKeys) (*keyFollower, error) {
	f := &keyFollower{config: config, state: state, keysByID: map[string]*keyState{}}
	f.historySlots, f.recentSlots = make(chan struct{}, maxHistoryWalks), make(chan struct{}, maxRecentWalks)
	f.stallTimeout = max(minStallTimeout, config.getReadTimeout())
	f.client.Store(client)
	f.files.payoutFiles = make([]payoutFile, len(config.ExpectedFiles))
	for _, id := range config.IDs {
		if err := protocol.ValidateKeyName(id); err != nil {
			return nil, err
		}
		if prefix, isNamespace := protocol.CutNamespace(id); isNamespace {
			if other, overlaps := f.namespaces.FindOverlap(prefix); overlaps && other != prefix {
				return nil, fmt.Errorf("%s overlaps %s%s, so at most one of them is a namespace", id, other, protocol.NamespaceSuffix)
			}
			state.Keys[id] = cmp.Or(state.Keys[id], &keyState{KeyReport: KeyReport{ID: id}})
			f.namespaces = f.namespaces.With(prefix, state.Keys[id])
		}
	}
	for _, id := range config.IDs {
		if namespace, isCovered := f.namespaces.FindPrefixOf([]byte(id)); f.keysByID[id] == nil && (!isCovered || namespace.ID == id) {
			key := cmp.Or(state.Keys[id], &keyState{KeyReport: KeyReport{ID: id}})
			key.completeAt, key.earlierReceipts = time.Now(), map[string]bool{}
			f.keys, f.keysByID[id], state.Keys[id] = append(f.keys, key), key, key
		}
	}
	f.applyMatchingRule()
	// An earlier run may have had another grace period.
	for i, entry := range f.state.Pending {
		f.state.Pending[i].Deadline = config.computeDeadline(entry.KeyEntry, time.Now())
	}
	return f, nil
}

// startTasks begins to read the files, and the keys up to checkpoint.
func (f *keyFollower) startTasks(ctx context.Context, checkpoint receipt.Checkpoint) {
	acceptedAt := time.Now()
	f.startChangesTask(ctx, checkpoint)
	reload := *f.startReloadTask(ctx)
	f.pollTask.startUnlessRunning(func() {
		var requests sync.WaitGroup
		for _, namespace := range f.namespaces.IterateAll() {
			requests.Go(func() { f.pollNamespace(ctx, checkpoint, acceptedAt, namespace, reload) })
		}
		for keys := range slices.Chunk(slices.DeleteFunc(slices.Clone(f.keys), (*keyState).isNamespace), protocol.MaxHeadsPerRequest) {
			requests.Go(func() { f.pollHeads(ctx, checkpoint, acceptedAt, keys, reload) })
		}
		requests.Wait()
	})
}

func (f *keyFollower) startReloadTask(ctx context.Context) *task {
	f.reloadTask.startUnlessRunning(func() { f.reloadFiles(ctx) })
	return &f.reloadTask
}

func (f *keyFollower) canMatchEntries() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasReadFiles
}

// waitUntilMatching reports whether the files have been read. Without them, the whole history would be unknown.
func (f *keyFollower) waitUntilMatching(ctx context.Context, reload task) bool {
	return f.canMatchEntries() || f.waitForReload(ctx, reload) && f.canMatchEntries()
}

// findOwner returns the followed key or namespace that has the key ID or the name PREFIX*, or nil.
func (f *keyFollower) findOwner(name string) *keyState {
	namespace, _ := f.namespaces.FindPrefixOf([]byte(name))
	return cmp.Or(namespace, f.keysByID[name])
}

// waitForReload returns false if ctx ends first, if the reload has stalled, or if it is overdue and delays the
// report of a fork. Otherwise it has no timeout, or a single pass would never read a large file or a slow pipe.
func (f *keyFollower) waitForReload(ctx context.Context, reload task) bool {
	for {
		waitCtx, cancel := context.WithTimeout(ctx, pendingPollInterval)
		isIdle := reload.waitUntilIdle(waitCtx)
		cancel()
		f.mutex.Lock()
		isOverdue, hasStalled := f.isReloadOverdue(time.Now()), f.hasReloadStalled(time.Now())
		f.mutex.Unlock()
		if isIdle || ctx.Err() != nil || hasStalled || isOverdue && f.hasFork.Load() {
			return isIdle
		}
	}
}

// isReloadOverdue requires the mutex.
func (f *keyFollower) isReloadOverdue(now time.Time) bool {
	return !f.reloadStartedAt.IsZero() && now.Sub(f.reloadStartedAt) > f.config.getReadTimeout()
}

// hasReloadStalled requires the mutex.
func (f *keyFollower) hasReloadStalled(now time.Time) bool {
	if f.hasReadData.Swap(false) {
		f.progressAt = now
	}
	return !f.reloadStartedAt.IsZero() && min(now.Sub(f.reloadStartedAt), now.Sub(f.progressAt)) > f.stallTimeout
}

// waitForTasks returns when all tasks are idle, or when waitForReload fails.
func (f *keyFollower) waitForTasks(ctx context.Context) {
	if f.waitForReload(ctx, f.reloadTask) {
		f.waitForLogTasks(ctx)
	}
}

// waitForLogTasks omits reloadTask, which a file can block beyond the end of its context.
func (f *keyFollower) waitForLogTasks(ctx context.Context) {
	if f.changesTask.waitUntilIdle(ctx) && f.pollTask.waitUntilIdle(ctx) {
		for _, key := range f.keys {
			key.walkTask.waitUntilIdle(ctx)
		}
	}
}

// pollHeads starts a walk for each of keys that is not being read.
func (f *keyFollower) pollHeads(ctx context.Context, checkpoint receipt.Checkpoint, acceptedAt time.Time, keys []*keyState, reload task) {
	// The parties find the heads only for a recent size, so this request cannot wait for the files.
	queries := f.findHeads(ctx, checkpoint, keys)
	if !f.waitUntilMatching(ctx, reload) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for position, query := range queries {
		key, headIndex := keys[position], query.index
		if query.err != nil {
			key.err = query.err
			continue
		}
		slots := f.recentSlots
		if headIndex > key.CompleteSize+historyDistance || key.RecheckIndex > historyDistance {
			slots = f.historySlots
		}
		key.walkTask.startUnlessRunning(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			f.mutex.Lock()
			defer f.mutex.Unlock()
			key.idleUntil = time.Time{}
			if headIndex == key.HeadIndex {
				key.idleUntil = acceptedAt.Add(f.config.getMaxLag() / 2)
			}
			if key.err = f.readKey(ctx, key, checkpoint, headIndex); key.err == nil {
				key.completeAt, key.err = acceptedAt, key.checkReceipts()
			}
		})
	}
}

// readKey finishes the key's interrupted walk, if any, and then one from
// headIndex. The caller holds mutex.
func (f *keyFollower) readKey(ctx context.Context, key *keyState, checkpoint receipt.Checkpoint, headIndex uint64) error {
	if key.Walk != nil {
		if err := f.runWalk(ctx, key, checkpoint); err != nil {
			return err
		}
	}
	if err := key.startWalk(checkpoint.Size, headIndex); err != nil {
		return err
	}
	if err := f.runWalk(ctx, key, checkpoint); err != nil {
		return err
	}
	return f.recheckChain(ctx, key, checkpoint)
}

// runWalk requires the mutex, and releases it while it waits for the parties.
func (f *keyFollower) runWalk(ctx context.Context, key *keyState, checkpoint receipt.Checkpoint) error {
	chain := logclient.ChainRange{Checkpoint: checkpoint, FirstIndex: key.Walk.NextIndex, AfterIndex: key.HeadIndex}
	f.mutex.Unlock()
	err := f.client.Load().WalkChain(ctx, chain, func(page []logclient.ChainEntry) error { return f.addPage(key, page) })
	f.mutex.Lock()
	if err == nil {
		key.finishWalk()
	}
	return err
}

func (f *keyFollower) addPage(key *keyState, page []logclient.ChainEntry) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var entries []*KeyEntry
	for i := 0; i < len(page) && err == nil; i++ {
		var entry *KeyEntry
		if entry, err = key.advanceWalk(page[i]); entry != nil {
			entries = append(entries, entry)
		}
	}
	f.matchNewEntries(entries)
	return cmp.Or(f.emitErr, err)
}

// addFindings adds the keys and their alerts to report. It fails if an entry
// could not be emitted.
func (f *keyFollower) addFindings(report *Report, now time.Time) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.filesErr != nil {
		report.addAlert(AlertUnverified, "read the expected payouts: %v", f.filesErr)
	}
	if f.isReloadOverdue(now) {
		report.addAlert(AlertUnverified, "reading the expected payouts has not ended after %v, so no payout is compared with them", f.config.getReadTimeout())
	}
	if f.saveErr != nil {
		report.addAlert(AlertUnverified, "save the state: %v", f.saveErr)
	}
	if f.state.mayLackUncompared {
		report.addAlert(AlertUnverified, "an earlier release kept only %d payouts that awaited their rows, and the rows of older ones are not compared; "+
			"run custody reconcile --expected over the time before the upgrade, and then restart the monitor", earlierUncomparedLimit)
	}
	if f.changesErr != nil {
		report.addAlert(AlertUnverified, "read the changes of permissions: %v", f.changesErr)
	}
	var laggingIDs []string
	maxLag, alertCounts := f.config.getMaxLag(), map[AlertKind]int{}
	for _, key := range f.keys {
		report.Keys = append(report.Keys, key.KeyReport)
		if key.CompleteSize < report.Size && now.Sub(key.completeAt) > maxLag {
			laggingIDs = append(laggingIDs, key.ID)
		}
		if key.err == nil {
			continue
		}
		kind := AlertUnverified
		if errors.Is(key.err, errBrokenChain) {
			kind = AlertOmittedEntry
		}
		alertCounts[kind]++
		if alertCounts[kind] <= maxListedIDs {
			report.addAlert(kind, "list the entries of key %q: %v", key.ID, key.err)
		}
	}
	if len(report.Keys) == 1 {
		report.Key = &report.Keys[0]
	}
	if f.omitters != 0 {
		report.addAlert(AlertOmittedEntry, "%v reported a key's head that omits a later entry", f.client.Load().GetPolicy().ListNames(f.omitters))
		f.omitters = 0
	}
	if len(laggingIDs) > 0 {
		report.addAlert(AlertKeyLagging, "the monitor is more than %v behind the log for %d keys, including %q",
			maxLag, len(laggingIDs), laggingIDs[:min(len(laggingIDs), maxListedIDs)])
	}
	f.addUnknownAlerts(report)
	return f.emitErr
}
