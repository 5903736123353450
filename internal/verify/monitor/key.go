package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// maxTrackedUnknowns bounds the unknown payouts that a later update of the
	// merchant's files can clear. Any further ones are only counted.
	maxTrackedUnknowns = 100_000
	maxListedIDs       = 5
	lookupAttemptCount = 3
	lookupRetryDelay   = 200 * time.Millisecond
)

// KeyConfig selects the merchant's view of one key.
type KeyConfig struct {
	ID string
	// ReceiptsFile and ExpectedIDsFile list the payouts that the merchant knows:
	// as receipts, and as one request ID a line. Each is read again when it
	// changes. If both are empty, no payout is reported as unknown.
	ReceiptsFile, ExpectedIDsFile string
	// EmitEntry, if set, receives each of the key's entries once. Within a pass
	// the newest comes first, in the order of the chain.
	EmitEntry func(*KeyEntry)
}

// KeyEntry is a request entry whose inclusion in the log is verified.
type KeyEntry struct {
	Index       uint64    `json:"index"`
	Time        time.Time `json:"time"`
	KeyID       string    `json:"key_id"`
	RequestID   string    `json:"request_id"`
	SubmitterID string    `json:"submitter_id"`
	Commitment  []byte    `json:"commitment"`
	// IsUnknown means that the merchant's files do not list RequestID.
	IsUnknown bool `json:"unknown"`
}

// KeyReport summarizes the entries of the key that the monitor has listed.
type KeyReport struct {
	ID         string `json:"key_id"`
	PublicKey  []byte `json:"public_key"`
	EntryCount uint64 `json:"entry_count"`
	// CompleteSize is a tree size below which no entry of the key is unlisted.
	CompleteSize uint64 `json:"complete_size"`
	UnknownCount int    `json:"unknown_count"`
}

// keyFollower lists a key's entries by following previous_index from a head.
type keyFollower struct {
	client       *logclient.Client
	config       *KeyConfig
	expectations *expectations
	summary      KeyReport

	// listedHead is the index up to which the chain has been listed, or 0.
	listedHead uint64
	// walk is a traversal that a failed request interrupted, or nil.
	walk *chainWalk
	// unknownIDs holds at most maxTrackedUnknowns request IDs.
	unknownIDs            []string
	untrackedUnknownCount int
}

// chainWalk is a traversal from a head down to listedHead.
type chainWalk struct {
	answers      []logclient.Answer[logclient.KeyHead]
	start        logclient.KeyHead
	completeSize uint64
	nextIndex    uint64
	omitters     receipt.WitnessSet
}

var errBrokenChain = errors.New("the key's chain is broken")

func newKeyFollower(client *logclient.Client, config *KeyConfig) *keyFollower {
	return &keyFollower{
		client: client, config: config, summary: KeyReport{ID: config.ID},
		expectations: newExpectations(client.GetPolicy(), config),
	}
}

// updateKey lists the key's new entries, at least below acceptedSize, and adds
// its findings to report.
func (f *keyFollower) updateKey(ctx context.Context, acceptedSize uint64, report *Report) {
	// A file that is being written may be unreadable until the next pass.
	err := f.expectations.reloadFiles(ctx, f.summary.CompleteSize)
	if err == nil {
		err = f.listNewEntries(ctx, acceptedSize, report)
	}
	if errors.Is(err, errBrokenChain) {
		report.addAlert(AlertOmittedEntry, "%v", err)
	} else if err != nil {
		report.addAlert(AlertUnverified, "list the entries of key %q: %v", f.config.ID, err)
	}

	f.unknownIDs = slices.DeleteFunc(f.unknownIDs, f.expectations.isExpected)
	if f.summary.UnknownCount = len(f.unknownIDs) + f.untrackedUnknownCount; f.summary.UnknownCount > 0 {
		report.addAlert(AlertUnknownPayout, "key %q has %d unknown payouts, including %q",
			f.config.ID, f.summary.UnknownCount, f.unknownIDs[:min(len(f.unknownIDs), maxListedIDs)])
	}
	report.Key = new(f.summary)
}

// listNewEntries finishes the interrupted walk, if any, and then a new one.
func (f *keyFollower) listNewEntries(ctx context.Context, acceptedSize uint64, report *Report) error {
	if f.walk != nil {
		if err := f.finishWalk(ctx, report); err != nil {
			return err
		}
	}
	if f.walk = f.startWalk(ctx, acceptedSize); f.walk == nil {
		return errors.New("no party proved that the key exists")
	}
	if err := f.finishWalk(ctx, report); err != nil {
		return err
	}
	for index, requestID := range f.expectations.unlistedReceipts {
		if index < f.summary.CompleteSize {
			return fmt.Errorf("%w: it omits entry %d, which the receipt of request %q proves", errBrokenChain, index, requestID)
		}
	}
	if f.summary.CompleteSize < acceptedSize {
		return fmt.Errorf("fewer than %d parties reported its head at size %d or later", protocol.WeakQuorum, acceptedSize)
	}
	return nil
}

// startWalk asks all parties for the key's head until three answer at minSize
// or above. It returns nil if no answer is valid.
func (f *keyFollower) startWalk(ctx context.Context, minSize uint64) *chainWalk {
	for attempt := 1; ; attempt++ {
		walk := planWalk(f.client.LookUpKey(ctx, f.config.ID))
		if walk != nil && walk.completeSize >= minSize || attempt == lookupAttemptCount {
			return walk
		}
		if wait.SleepFor(ctx, lookupRetryDelay) != nil {
			return walk
		}
	}
}

// planWalk starts at the highest head. One of the three answers with the largest
// checkpoints is honest, so the chain from that head is complete below the third
// largest size.
func planWalk(answers []logclient.Answer[logclient.KeyHead]) *chainWalk {
	walk := &chainWalk{answers: answers}
	var sizes []uint64
	for _, answer := range answers {
		if answer.Err != nil {
			continue
		}
		if len(sizes) == 0 || answer.Value.Head.Index > walk.nextIndex {
			walk.start, walk.nextIndex = answer.Value, answer.Value.Head.Index
		}
		sizes = append(sizes, answer.Value.Head.Checkpoint.Size)
	}
	if len(sizes) == 0 {
		return nil
	}
	if slices.Sort(sizes); len(sizes) >= protocol.WeakQuorum {
		walk.completeSize = sizes[len(sizes)-protocol.WeakQuorum]
	}
	return walk
}

// recordOmitters notes the parties whose head is below the key's entry at index
// although their checkpoint includes that entry.
func (w *chainWalk) recordOmitters(index uint64) {
	for witness, answer := range w.answers {
		if head := answer.Value.Head; answer.Err == nil && head.Index < index && index < head.Checkpoint.Size {
			w.omitters = w.omitters.With(witness)
		}
	}
}

func (f *keyFollower) finishWalk(ctx context.Context, report *Report) error {
	walk, head := f.walk, f.walk.start.Head
	endIndex := max(f.listedHead, walk.start.ActivationIndex)
	walk.recordOmitters(endIndex)
	for walk.nextIndex > endIndex {
		index, data := walk.nextIndex, head.Data
		if index != head.Index {
			var err error
			if data, err = f.client.FetchEntry(ctx, head.Checkpoint.Checkpoint, index, logclient.Sources{}); err != nil {
				return fmt.Errorf("entry %d: %w", index, err)
			}
		}
		entry, err := receipt.ParseRequestEntry(data)
		switch {
		case err != nil || string(entry.KeyID) != f.config.ID || entry.PublicKey != walk.start.PublicKey:
			return fmt.Errorf("%w: entry %d is not a request with key %q and its public key", errBrokenChain, index, f.config.ID)
		case entry.PreviousIndex >= index || entry.PreviousIndex < endIndex:
			return fmt.Errorf("%w: entry %d has previous_index %d, expected %d to %d", errBrokenChain, index, entry.PreviousIndex, endIndex, index-1)
		}
		walk.recordOmitters(index)
		f.listEntry(index, &entry)
		walk.nextIndex = entry.PreviousIndex
	}
	f.walk, f.listedHead = nil, max(f.listedHead, head.Index)
	f.summary.PublicKey = walk.start.PublicKey[:]
	f.summary.CompleteSize = max(f.summary.CompleteSize, walk.completeSize, f.listedHead+1)
	if walk.omitters != 0 {
		report.addAlert(AlertOmittedEntry, "%v reported a head of key %q that omits a later entry", f.client.GetPolicy().ListNames(walk.omitters), f.config.ID)
	}
	return nil
}

func (f *keyFollower) listEntry(index uint64, entry *receipt.RequestEntry) {
	requestID := string(entry.RequestID)
	isUnknown := !f.expectations.isExpected(requestID)
	if isUnknown && len(f.unknownIDs) < maxTrackedUnknowns {
		f.unknownIDs = append(f.unknownIDs, requestID)
	} else if isUnknown {
		f.untrackedUnknownCount++
	}
	f.summary.EntryCount++
	delete(f.expectations.unlistedReceipts, index)
	if f.config.EmitEntry != nil {
		f.config.EmitEntry(&KeyEntry{
			Index: index, Time: time.UnixMilli(int64(entry.TimestampMS)).UTC(), KeyID: f.config.ID, RequestID: requestID,
			SubmitterID: string(entry.SubmitterID), Commitment: entry.Commitment[:], IsUnknown: isUnknown,
		})
	}
}
