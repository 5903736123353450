package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// A key's CompleteSize advances only to a head that three parties have signed, or that a scan of the log has
// proven. Unsigned heads, which any proxy can alter, only say when to ask for signed ones, and where a scan starts.

// maxScanWithoutHead bounds the scan for a key of which the parties report no head. It is twice the
// number of later entries at which they refuse, so it reaches a key that causes such a refusal.
const maxScanWithoutHead = 1 << 17

var errNoAgreedHead = fmt.Errorf("fewer than %d parties reported the same head", protocol.WeakQuorum)

// headQuery is the search for one key's last entry below a checkpoint.
type headQuery struct {
	keyID string
	// knownIndex is the key's last entry below completeSize, or 0.
	knownIndex, completeSize uint64
	// index is the result, unless err is set. It is 0 for an inactive key.
	index uint64
	err   error
}

// findHeads returns a finished query for each of keys. It returns nil if all of
// them are idle and the unsigned heads show no new entry, which costs the parties no signature.
func (f *keyFollower) findHeads(ctx context.Context, checkpoint receipt.Checkpoint, keys []*keyState) []headQuery {
	var queries []headQuery
	var keyIDs []string
	client, isIdle := f.client.Load(), true
	f.mutex.Lock()
	for _, key := range keys {
		queries = append(queries, headQuery{keyID: key.ID, knownIndex: key.HeadIndex, completeSize: key.CompleteSize})
		keyIDs, isIdle = append(keyIDs, key.ID), isIdle && key.err == nil && time.Now().Before(key.idleUntil)
	}
	f.mutex.Unlock()
	if isIdle {
		setAgreedHeads(queries, client.FetchHeads(ctx, checkpoint.Size, keyIDs), checkpoint.Size)
		if !slices.ContainsFunc(queries, func(query headQuery) bool { return query.err != nil || query.index != query.knownIndex }) {
			return nil
		}
	}
	if f.setSignedHeads(ctx, checkpoint.Size, queries) {
		return queries
	}
	// Parties of the fourth version sign no heads.
	setAgreedHeads(queries, client.FetchHeads(ctx, checkpoint.Size, keyIDs), checkpoint.Size)
	proveHeads(ctx, client, checkpoint, queries)
	// The parties refuse all heads of a request if its keys have too many later entries. The scan has found the busy keys.
	var remaining []headQuery
	for _, query := range queries {
		if errors.Is(query.err, errNoAgreedHead) {
			remaining = append(remaining, query)
		}
	}
	if len(remaining) > 0 && len(remaining) < len(queries) {
		f.setSignedHeads(ctx, checkpoint.Size, remaining)
		for position := range queries {
			if errors.Is(queries[position].err, errNoAgreedHead) {
				queries[position], remaining = remaining[0], remaining[1:]
			}
		}
	}
	return queries
}

// setSignedHeads reports whether three parties have signed the head of each query.
func (f *keyFollower) setSignedHeads(ctx context.Context, size uint64, queries []headQuery) bool {
	var keyIDs []string
	for _, query := range queries {
		keyIDs = append(keyIDs, query.keyID)
	}
	omitters := setAgreedHeads(queries, f.client.Load().FetchSignedHeads(ctx, size, keyIDs), size)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.omitters |= omitters
	return !slices.ContainsFunc(queries, func(query headQuery) bool { return query.err != nil })
}

func setAgreedHeads(queries []headQuery, answers []logclient.Answer[[]uint64], size uint64) (omitters receipt.WitnessSet) {
	for position := range queries {
		query := &queries[position]
		index, keyOmitters, isAgreed := logclient.FindAgreedHead(answers, position)
		query.index, query.err, omitters = index, nil, omitters|keyOmitters
		if !isAgreed {
			query.err = fmt.Errorf("%w at size %d", errNoAgreedHead, size)
		}
	}
	return omitters
}

// proveHeads replaces each unsigned head by the key's last entry in a scan up to checkpoint. The scan skips the
// entries below that head, because the key's chain leads to those. A key reported as never active stays so, and raises an alert.
// A query without a head keeps its error unless the scan finds an entry of the key, or covers all that is unread.
func proveHeads(ctx context.Context, client *logclient.Client, checkpoint receipt.Checkpoint, queries []headQuery) {
	firstIndex, lastIndexes := checkpoint.Size, map[string]uint64{}
	for _, query := range queries {
		scanIndex := query.index
		if query.err != nil {
			scanIndex = checkpoint.Size - min(checkpoint.Size, maxScanWithoutHead)
		} else if max(query.index, query.knownIndex) == 0 {
			continue
		}
		firstIndex, lastIndexes[query.keyID] = min(firstIndex, max(scanIndex, query.completeSize)), query.knownIndex
	}
	err := client.ScanLog(ctx, checkpoint, firstIndex, checkpoint.Size, func(bundleIndex uint64, bundle [][]byte) error {
		for offset, data := range bundle {
			request, _ := receipt.ParseRequestEntry(data)
			activation, _ := receipt.ParseActivationEntry(data)
			for _, keyID := range [][]byte{request.KeyID, activation.KeyID} {
				if lastIndex, isFollowed := lastIndexes[string(keyID)]; isFollowed {
					lastIndexes[string(keyID)] = max(lastIndex, bundleIndex+uint64(offset))
				}
			}
		}
		return nil
	})
	for position := range queries {
		query := &queries[position]
		switch lastIndex, isScanned := lastIndexes[query.keyID]; {
		case !isScanned:
		case err != nil:
			query.err = fmt.Errorf("fewer than %d parties signed the same head, and the scan from index %d failed: %w", protocol.WeakQuorum, firstIndex, err)
		case query.err != nil && lastIndex < firstIndex && query.completeSize < firstIndex:
		case lastIndex < query.index:
			query.err = fmt.Errorf("the unsigned head is %d, but the log has no entry of the key from there on", query.index)
		default:
			query.index, query.err = lastIndex, nil
		}
	}
}
