package bank

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/purlane/custody/internal/iso20022"
	"github.com/purlane/custody/internal/platform/parallel"
	"github.com/purlane/custody/receipt"
)

// returnChunkSize is the number of returns that one goroutine looks up.
const returnChunkSize = 256

// exportIDSyntax matches a result of formatExportID.
var exportIDSyntax = regexp.MustCompile(`^(\d{1,10})-(\d{1,10})-[\da-f]{12}$`)

// ReadReturnFile returns the request IDs of the payouts that an ISO 20022 pacs.004 document returns,
// for RecordReturns. It fails unless each transaction identifies one accepted payout, and returns all of it.
func (l *Ledger) ReadReturnFile(input io.Reader) (requestIDs []string, err error) {
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	isReturned := map[string]bool{}
	tasks := parallel.NewOrdered(func(chunk []resolvedReturn) error {
		for _, next := range chunk {
			if next.err == nil && isReturned[next.requestID] {
				next.err = fmt.Errorf("an earlier transaction also returns request_id %q, so one of them may mean another payment", next.requestID)
			}
			if next.err != nil {
				return fmt.Errorf("line %d: %w", next.Line, next.err)
			}
			isReturned[next.requestID], requestIDs = true, append(requestIDs, next.requestID)
		}
		return nil
	})
	var chunk []resolvedReturn
	startChunk := func() {
		started := chunk
		chunk = nil
		_ = tasks.StartTask(func() []resolvedReturn { return l.resolveReturns(started) }) // Wait repeats the error.
	}
	err = iso20022.ReadReturns(input, func(returned *iso20022.Return) {
		if chunk = append(chunk, resolvedReturn{Return: returned}); len(chunk) == returnChunkSize {
			startChunk()
		}
	})
	startChunk()
	if err = cmp.Or(tasks.Wait(), err); err != nil {
		return nil, l.index.discardIfCorrupt(err)
	}
	return requestIDs, nil
}

// resolvedReturn has the request ID of a return's payout, or the reason to refuse the file.
type resolvedReturn struct {
	*iso20022.Return
	requestID string
	err       error
}

// resolveReturns is safe for concurrent use.
func (l *Ledger) resolveReturns(chunk []resolvedReturn) []resolvedReturn {
	for i := range chunk {
		next := &chunk[i]
		var exported *exportedPayout
		if exported, next.err = l.findReturnedPayout(next.Return); next.err != nil {
			continue
		}
		next.requestID = exported.RequestID
		if err := next.CheckPayout(&exported.Payout); err != nil {
			next.err = fmt.Errorf("request_id %q: %w", next.requestID, err)
		}
	}
	return chunk
}

// exportedPayout has the identifiers that ExportBatch writes.
type exportedPayout struct {
	receipt.Payout
	exportID string
	at       location
}

// findReturnedPayout prefers an OrgnlInstrId of this ledger's form. Any other is that of a message between banks.
func (l *Ledger) findReturnedPayout(returned *iso20022.Return) (*exportedPayout, error) {
	if !exportIDSyntax.MatchString(returned.InstructionID) {
		return l.findByEndToEndID(returned.EndToEndID)
	}
	exported, err := l.findByExportID(returned.InstructionID)
	switch {
	case err != nil:
		return nil, err
	case exported == nil:
		return nil, fmt.Errorf("no batch of this ledger has the OrgnlInstrId %q", returned.InstructionID)
	case returned.EndToEndID != "" && returned.EndToEndID != exported.EndToEndID:
		return nil, fmt.Errorf("OrgnlEndToEndId is %.64q, but the payout with the OrgnlInstrId %q has %q", returned.EndToEndID, returned.InstructionID, exported.EndToEndID)
	}
	return exported, nil
}

// findByExportID returns nil if no payout has exportID.
func (l *Ledger) findByExportID(exportID string) (*exportedPayout, error) {
	match := exportIDSyntax.FindStringSubmatch(exportID)
	if match == nil {
		return nil, nil
	}
	number, _ := strconv.Atoi(match[1])
	offset, _ := strconv.ParseInt(match[2], 10, 64)
	ordinal := number - l.batches[0].Number
	if ordinal < 1 || ordinal > l.getLastOrdinal() || offset >= l.batches[ordinal].Size {
		return nil, nil
	}
	exported, err := l.readExportedPayout(newLocation(ordinal, offset))
	if errors.Is(err, ErrDamaged) || err == nil && exported.exportID != exportID {
		return nil, nil // Another ledger's offset need not start a line here.
	}
	return exported, err
}

func (l *Ledger) readExportedPayout(at location) (*exportedPayout, error) {
	payout, err := l.readPayout(at)
	if err != nil {
		return nil, err
	}
	exported := &exportedPayout{Payout: payout, exportID: l.formatExportID(payout.RequestID, at), at: at}
	exported.EndToEndID = selectEndToEndID(&payout, exported.exportID)
	return exported, nil
}

// findByEndToEndID tries each origin that selectEndToEndID gives an identifier.
func (l *Ledger) findByEndToEndID(endToEndID string) (*exportedPayout, error) {
	if endToEndID == "" || endToEndID == iso20022.NotProvided {
		return nil, errors.New("TxInf has neither an OrgnlEndToEndId nor an OrgnlInstrId of this ledger")
	}
	var matches []*exportedPayout
	addMatch := func(exported *exportedPayout) {
		if exported != nil && exported.EndToEndID == endToEndID && !slices.ContainsFunc(matches, func(other *exportedPayout) bool { return other.at == exported.at }) {
			matches = append(matches, exported)
		}
	}
	exported, err := l.findByExportID(endToEndID)
	if err != nil {
		return nil, err
	}
	addMatch(exported)
	for _, kind := range [...]byte{keyPayment, keyLastEndToEndID, keyFirstEndToEndID} {
		at, found, err := l.index.findLocation(computeKey(kind, endToEndID))
		if err != nil {
			return nil, err
		} else if !found {
			continue
		}
		if kind == keyFirstEndToEndID {
			at = math.MaxUint64 - at
		}
		if at.getBatch() == 0 {
			return nil, newEarlierPayoutError(endToEndID)
		}
		if exported, err = l.readExportedPayout(at); err != nil {
			return nil, err
		}
		addMatch(exported)
	}
	switch {
	case len(matches) == 0:
		return nil, fmt.Errorf("no batch of this ledger has a payout with the OrgnlEndToEndId %.64q", endToEndID)
	case len(matches) > 1:
		return nil, fmt.Errorf("OrgnlEndToEndId %q is ambiguous, since the payouts %q and %q both have it; record that return by its request ID", endToEndID, matches[0].RequestID, matches[1].RequestID)
	case l.batches[0].Size > 0 && matches[0].Replaces != "" && endToEndID != matches[0].RequestID && endToEndID != matches[0].exportID:
		// A replacement usually keeps the end_to_end_id of its family, which the import may lack.
		return nil, newEarlierPayoutError(endToEndID)
	}
	return matches[0], nil
}

func newEarlierPayoutError(endToEndID string) error {
	return fmt.Errorf("OrgnlEndToEndId %.64q may be that of a payout from before this ledger began; record that return by its request ID", endToEndID)
}

// hasOwnEndToEndID is false if the request ID or the export ID leads from a return to payout.
func hasOwnEndToEndID(payout *receipt.Payout) bool {
	return payout.EndToEndID != "" && payout.EndToEndID != payout.RequestID
}

func indexEndToEndID(payout *receipt.Payout, at location, addEntry func(indexEntry) error) error {
	if !hasOwnEndToEndID(payout) {
		return nil
	}
	if err := addEntry(indexEntry{computeKey(keyLastEndToEndID, payout.EndToEndID), at}); err != nil {
		return err
	}
	return addEntry(indexEntry{computeKey(keyFirstEndToEndID, payout.EndToEndID), math.MaxUint64 - at})
}
