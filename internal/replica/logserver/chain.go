package logserver

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// walkChain visits the entry at index and its predecessors by previous_index,
// until visit returns false or an entry is not a request.
func (v *view) walkChain(ctx context.Context, index uint64, budget *admission, visit func(index uint64, entry []byte) bool) error {
	var cost time.Duration
	defer func() { budget.chargeCost(cost) }()
	for ctx.Err() == nil {
		entry, err := v.reader.ReadEntry(index)
		if err != nil || !visit(index, entry) || entry[0] != receipt.TypeRequest {
			return err
		}
		request, err := receipt.ParseRequestEntry(entry)
		if err != nil {
			return err
		}
		cost += costPerChainEntry * time.Duration(min(index-request.PreviousIndex, maxEntriesPerRead))
		index = request.PreviousIndex
	}
	return errOverloaded
}

var errTooManyHops = &statusError{code: http.StatusServiceUnavailable, message: "the keys have too many entries above this size; ask for a more recent one"}

// findHead follows the key's chain to its last entry below size. It subtracts the entries
// that it skips from remainingHops, which bounds the work of one request.
func (v *view) findHead(ctx context.Context, key Key, size uint64, remainingHops *int) (uint64, error) {
	head := key.HeadIndex
	if head < size {
		return head, nil
	}
	err := v.walkChain(ctx, head, v.proofAdmission, func(index uint64, _ []byte) bool {
		head = index
		*remainingHops--
		return head >= size && *remainingHops > 0
	})
	if err == nil && head >= size {
		err = errTooManyHops
	}
	return head, err
}

type indexList struct {
	Indexes []uint64 `json:"indexes"`
}

// serveKeyHeads answers /heads/<size>?keys=a,b. An inactive key has head 0. With the parameter signed, the list is in a statement.
func (v *view) serveKeyHeads(request *http.Request, argument string) (response, error) {
	size, err := parseNumber("size", argument)
	if err != nil {
		return response{}, err
	}
	keyIDs := strings.Split(request.URL.Query().Get("keys"), ",")
	if len(keyIDs) > protocol.MaxHeadsPerRequest {
		return response{}, newStatusError(http.StatusBadRequest, "keys has %d IDs, expected at most %d", len(keyIDs), protocol.MaxHeadsPerRequest)
	}
	if _, publishedSize := v.source.GetPublished(); size > publishedSize {
		return response{}, newStatusError(http.StatusNotFound, "size %d is beyond this party's published size %d", size, publishedSize)
	}
	heads, remainingHops := make([]uint64, len(keyIDs)), maxChainHops
	for i, keyID := range keyIDs {
		if err := protocol.ValidateName("key_id", keyID); err != nil {
			return response{}, newStatusError(http.StatusBadRequest, "%v", err)
		}
		if key, found := v.source.FindKey(keyID); found && key.ActivationIndex < size {
			if heads[i], err = v.findHead(request.Context(), key, size, &remainingHops); err != nil {
				return response{}, err
			}
		}
	}
	if request.URL.Query().Has("signed") {
		return v.encodeStatement(size, governance.FormatHeadsView(keyIDs), indexList{heads})
	}
	return newJSONResponse(indexList{heads})
}

// shortPageDuration is below the delay after which a client asks another party. Each archived
// entry takes a remote read that depends on the previous one, so a full page of them can take a minute.
const shortPageDuration = 300 * time.Millisecond

// serveChainPage answers /chain/<index>/<after>/<size> with the
// length-prefixed entries, newest first, and their multiproof. With the parameter
// short, the entries can end early with a length of 0, once shortPageDuration has passed.
func (v *view) serveChainPage(request *http.Request, argument string) (response, error) {
	firstText, rest, _ := strings.Cut(argument, "/")
	firstIndex, err := parseNumber("index", firstText)
	if err != nil {
		return response{}, err
	}
	afterIndex, size, err := parseNumberPair("after", "size", rest)
	if err != nil {
		return response{}, err
	}
	if afterIndex >= firstIndex || firstIndex >= size {
		return response{}, newStatusError(http.StatusBadRequest, "index is %d, expected more than after %d and less than size %d", firstIndex, afterIndex, size)
	}
	if err := v.checkSizeReached(size); err != nil {
		return response{}, err
	}
	var indexes []uint64
	var entries []byte
	startTime, allowsShort, isShort := time.Now(), request.URL.Query().Has("short"), false
	if err := v.walkChain(request.Context(), firstIndex, v.chainAdmission, func(index uint64, entry []byte) bool {
		if index <= afterIndex {
			return false
		}
		if isShort = allowsShort && len(indexes) > 0 && time.Since(startTime) > shortPageDuration; isShort {
			entries = appendEntry(entries, nil)
			return false
		}
		indexes, entries = append(indexes, index), appendEntry(entries, entry)
		return len(indexes) < protocol.ChainPageSize
	}); err != nil {
		return response{}, err
	}
	slices.Reverse(indexes)
	proof, err := multiproof.Build(v.reader, indexes, size)
	body := slices.Concat(entries, proof)
	v.chainAdmission.chargeCost(time.Duration(len(body)) * costPerByte)
	return response{body: body, contentType: contentTypeBinary, isImmutable: !isShort}, err
}

// serveChainStarts answers /chain-starts/<index>/<after> with the first indexes
// of the pages after the one at index, so that a reader can fetch them in parallel.
func (v *view) serveChainStarts(request *http.Request, argument string) (response, error) {
	firstIndex, afterIndex, err := parseNumberPair("index", "after", argument)
	if err != nil {
		return response{}, err
	}
	if err := v.checkEntryExists(firstIndex); err != nil {
		return response{}, err
	}
	starts, position := []uint64{}, 0
	if err := v.walkChain(request.Context(), firstIndex, v.chainAdmission, func(index uint64, _ []byte) bool {
		if index > afterIndex && position > 0 && position%protocol.ChainPageSize == 0 {
			starts = append(starts, index)
		}
		position++
		return index > afterIndex && len(starts) < protocol.MaxChainStarts
	}); err != nil {
		return response{}, err
	}
	result, err := newJSONResponse(indexList{starts})
	result.isImmutable = true
	return result, err
}
