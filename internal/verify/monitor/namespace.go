package monitor

import (
	"context"
	"strings"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// A followed namespace has one keyState, whose CompleteSize is its whole position: nothing is kept for
// each of its keys. The unread entries come from the keys' chains if that costs less than a scan of
// the log, as for a small namespace in a busy log, and otherwise from that scan.

// A scan tries the chains again after scanLengthFactor times the most that they can cost.
const scanLengthFactor = 10

func (k *keyState) isNamespace() bool { return strings.HasSuffix(k.ID, protocol.NamespaceSuffix) }

// pollNamespace starts to read namespace, unless it is being read.
func (f *keyFollower) pollNamespace(ctx context.Context, checkpoint receipt.Checkpoint, acceptedAt time.Time, namespace *keyState, reload task) {
	if !f.waitUntilMatching(ctx, reload) {
		return
	}
	namespace.walkTask.startUnlessRunning(func() {
		reader := &namespaceReader{keyFollower: f, namespace: namespace, log: f.client.Load(), checkpoint: checkpoint}
		reader.prefix, _ = protocol.CutNamespace(namespace.ID)
		err := reader.readEntries(ctx)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if namespace.err = err; err == nil {
			namespace.completeAt, namespace.err = acceptedAt, namespace.checkReceipts()
		}
	})
}

// namespaceReader is the only writer of its namespace's CompleteSize and minKeyCount, and so reads them without the mutex.
type namespaceReader struct {
	*keyFollower
	namespace  *keyState
	prefix     string
	log        *logclient.Client
	checkpoint receipt.Checkpoint
}

func (r *namespaceReader) readEntries(ctx context.Context) error {
	if r.namespace.CompleteSize == 0 {
		proven, err := r.log.FetchNamespace(ctx, r.prefix)
		if err != nil {
			return err
		}
		if err := r.addEntries(nil, min(proven.Root.Proof.Index, r.checkpoint.Size)); err != nil {
			return err
		}
	}
	for r.namespace.CompleteSize < r.checkpoint.Size {
		search := &logclient.ChainSearch{
			Checkpoint: r.checkpoint, Names: []string{r.namespace.ID}, FirstIndex: r.namespace.CompleteSize,
			ScanLength: r.checkpoint.Size - r.namespace.CompleteSize, MinKeyCount: r.namespace.minKeyCount,
		}
		entries, err := r.log.SearchChains(ctx, search)
		r.mutex.Lock()
		r.namespace.minKeyCount, r.omitters = search.MinKeyCount, r.omitters|search.Omitters
		r.mutex.Unlock()
		if err == nil {
			return r.addEntries(entries, r.checkpoint.Size)
		}
		if err := r.scanLog(ctx, min(r.checkpoint.Size, r.namespace.CompleteSize+scanLengthFactor*search.GetMaxCost())); err != nil {
			return err
		}
	}
	return nil
}

func (r *namespaceReader) scanLog(ctx context.Context, endIndex uint64) error {
	return r.log.ScanLog(ctx, r.checkpoint, r.namespace.CompleteSize, endIndex, func(firstIndex uint64, bundle [][]byte) error {
		entries := make([]logclient.ChainEntry, len(bundle))
		for offset, data := range bundle {
			entries[offset] = logclient.ChainEntry{Index: firstIndex + uint64(offset), Data: data}
		}
		return r.addEntries(entries, firstIndex+uint64(len(bundle)))
	})
}

// addEntries takes ascending entries that include all requests of the namespace from CompleteSize up to completeSize.
func (r *namespaceReader) addEntries(entries []logclient.ChainEntry, completeSize uint64) error {
	var requests []*KeyEntry
	for _, logged := range entries {
		if entry, err := receipt.ParseRequestEntry(logged.Data); err == nil && protocol.MatchKeyName(r.namespace.ID, string(entry.KeyID)) {
			requests = append(requests, r.namespace.newKeyEntry(logged.Index, &entry))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range requests {
		delete(r.namespace.UnreadReceipts, request.Index)
	}
	r.namespace.CompleteSize = completeSize
	r.namespace.EntryCount += uint64(len(requests))
	r.matchNewEntries(requests)
	return r.emitErr
}
