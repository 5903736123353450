package bank

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/purlane/custody/internal/iso20022"
	"github.com/purlane/custody/internal/platform/parallel"
)

// returnChunkSize is the number of returns that one goroutine looks up.
const returnChunkSize = 256

// ReadReturnFile returns the request IDs of the payouts that an ISO 20022 pacs.004 document returns,
// for RecordReturns. It fails unless each transaction proves which accepted payout came back, and that no copy of it stays paid.
// A transaction without the exported InstrId requires CheckHistory first, because a rolled-back ledger may lack the payout that it means.
func (l *Ledger) ReadReturnFile(input io.Reader) (requestIDs []string, err error) {
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	matcher := &returnMatcher{Ledger: l, groups: map[indexKey]func() (*transferGroup, error){}}
	isReturned, quotedIDs := map[string]bool{}, &quotedIDSet{idByKey: map[quotedKey]*quotedID{}}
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
				quotedIDs.addReturn(&next)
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
	if err = cmp.Or(tasks.Wait(), err); err == nil && len(quotedIDs.sizes) > 0 {
		err = matcher.checkUnambiguous(quotedIDs)
	}
	if err == nil && len(quotedIDs.sizes) > 0 && !l.isHistoryChecked {
		err = errors.New("a return lacks the exported InstrId, so a restored ledger could take it for that of an earlier payout; pass the payment system's --last-batch and --history-hash")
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
