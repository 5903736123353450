package bank

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/iso20022"
	"github.com/purlane/custody/internal/platform/parallel"
)

// returnChunkSize is the number of returns that one goroutine looks up.
const returnChunkSize = 256

// ReadReturnFile returns the request IDs of the payouts that an ISO 20022 pacs.004 document returns,
// for RecordReturns. It fails unless each transaction proves which accepted payout came back, and that no copy of it stays paid.
func (l *Ledger) ReadReturnFile(input io.Reader) (requestIDs []string, err error) {
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	matcher := &returnMatcher{Ledger: l, transfers: map[indexKey]func() ([]payoutIDs, error){}}
	isReturned, quotedIDs := map[string]bool{}, map[string][]quotedID{}
	tasks := parallel.NewOrdered(func(chunk []resolvedReturn) error {
		for _, next := range chunk {
			if next.err == nil && isReturned[next.requestID] {
				next.err = fmt.Errorf("an earlier transaction also returns request_id %q, so one of them may mean another payment", next.requestID)
			}
			if next.err != nil {
				return fmt.Errorf("line %d: %w", next.Line, next.err)
			}
			isReturned[next.requestID], requestIDs = true, append(requestIDs, next.requestID)
			if !exportIDSyntax.MatchString(next.InstructionID) {
				folded := strings.ToLower(next.EndToEndID)
				quotedIDs[folded] = append(quotedIDs[folded], quotedID{next.EndToEndID, next.Line, next.transferKey})
			}
		}
		return nil
	})
	var chunk []resolvedReturn
	startChunk := func() {
		started := chunk
		chunk = nil
		_ = tasks.StartTask(func() []resolvedReturn { return matcher.resolveReturns(started) }) // Wait repeats the error.
	}
	err = iso20022.ReadReturns(input, func(returned *iso20022.Return) {
		if chunk = append(chunk, resolvedReturn{Return: returned}); len(chunk) == returnChunkSize {
			startChunk()
		}
	})
	startChunk()
	if err = cmp.Or(tasks.Wait(), err); err == nil && len(quotedIDs) > 0 {
		err = l.checkImportedIDs(quotedIDs)
	}
	if err != nil {
		return nil, l.index.discardIfCorrupt(err)
	}
	return requestIDs, nil
}

// resolvedReturn has the request ID and the keyTransfer of a return's payout, or the reason to refuse the file.
type resolvedReturn struct {
	*iso20022.Return
	requestID   string
	transferKey indexKey
	err         error
}

func (m *returnMatcher) resolveReturns(chunk []resolvedReturn) []resolvedReturn {
	for i := range chunk {
		next := &chunk[i]
		var exported *exportedPayout
		if exported, next.err = m.findReturnedPayout(next.Return); next.err == nil {
			next.requestID, next.transferKey = exported.RequestID, computeTransferKey(exported.Account, exported.Amount)
		}
	}
	return chunk
}

// quotedID is the OrgnlEndToEndId of a return that has no InstrId of this ledger.
type quotedID struct {
	text        string
	line        int
	transferKey indexKey
}

// checkImportedIDs fails if one of quotedIDs, whose keys are in lower case, may be an altered ID of an imported payout.
// The index has no parts of IDs, so it reads the import once.
func (l *Ledger) checkImportedIDs(quotedIDs map[string][]quotedID) error {
	var sizes []int
	for folded := range quotedIDs {
		if !slices.Contains(sizes, len(folded)) {
			sizes = append(sizes, len(folded))
		}
	}
	return l.batches[0].scanFile(l.getBatchPath(0), func(line []byte, _ int64) error {
		payout, isMessage := parseImportedLine(line)
		for _, id := range [...]string{strings.ToLower(payout.RequestID), strings.ToLower(payout.EndToEndID)} {
			for _, size := range sizes {
				if size > len(id) {
					continue
				}
				for _, quoted := range slices.Concat(quotedIDs[id[:size]], quotedIDs[id[len(id)-size:]]) {
					if !isMessage || quoted.transferKey == computeTransferKey(payout.Account, payout.Amount) {
						return fmt.Errorf("line %d: OrgnlEndToEndId %q may be that of payout %q from before this ledger began; %s", quoted.line, quoted.text, payout.RequestID, iso20022.ManualReturnHint)
					}
				}
			}
		}
		return nil
	})
}
