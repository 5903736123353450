package bank

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// A payout is stopped if it became void, was returned or expired after its batch was written. A refusal needs a return first.
// No call hands over a batch with a stopped payout unless a run has stated that the batch is booked. The ledger
// cannot know that a copy is not being booked at this moment, so it omits the payout only on the bank's statement.

const (
	reducedDirectoryName = "reduced"
	maxOpenLookups       = 64
	// maxNamedPayouts bounds the payouts of one batch that an error names.
	maxNamedPayouts = 10
)

// ErrStoppedPayouts means that a batch that may be unbooked has a void, returned or expired payout. See AcceptOptions.UnbookedBatches.
var ErrStoppedPayouts = errors.New("a batch with a stopped payout must not be booked as it is")

// ErrMissingReturns means that a recovered ledger lacks a return that the history hash has a mark of. See Ledger.FormatReturnMarks.
var ErrMissingReturns = errors.New("the ledger would pay a stopped payout")

// omission is the journal's record of payouts that the payment system never gets.
type omission struct {
	Batch      int      `json:"batch"`
	RequestIDs []string `json:"request_ids"`
}

// listing is the journal's record that a run has handed over FirstBatch and all later batches when the log had LogSize entries.
// That is 0 for a run without a quorum.
type listing struct {
	FirstBatch int    `json:"first_batch"`
	LogSize    uint64 `json:"log_size"`
}

// computeMinReturnSize bounds the returns that follow the listing. A return at the listing's own log size cannot precede the
// run that writes the batch. It can precede a run that lists the batch again, because that may run on a backup.
func (l *listing) computeMinReturnSize(isRepeated bool) uint64 {
	switch {
	case l.LogSize == 0:
		return math.MaxUint64
	case isRepeated:
		return l.LogSize + 1
	}
	return l.LogSize
}

// stopReasons maps the request ID of each stopped payout of one batch to the reason, which completes "is".
type stopReasons map[string]string

func (l *Ledger) newStoppedError(ordinal int, reasons stopReasons) error {
	var names []string
	for _, requestID := range slices.Sorted(maps.Keys(reasons))[:min(len(reasons), maxNamedPayouts)] {
		names = append(names, fmt.Sprintf("%q is %s", requestID, reasons[requestID]))
	}
	if len(reasons) > len(names) {
		names = append(names, fmt.Sprintf("%d more are stopped", len(reasons)-len(names)))
	}
	number := l.batches[ordinal].Number
	remedy := fmt.Sprintf("if the payment system has not booked it, discard every copy and export of it, and run `custody bank accept` or `refuse` with --unbooked-batch %d, "+
		"which lists the batch without these payouts; if it has, run that with the payment system's --last-batch", number)
	if number <= l.lastBooked {
		remedy = fmt.Sprintf("an earlier run stated that batch %d is booked, so pass the payment system's current --last-batch", l.lastBooked)
	}
	return fmt.Errorf("%w: in batch %d, %s; %s", ErrStoppedPayouts, number, strings.Join(names, ", "), remedy)
}

// findReturnedPayouts returns, by ordinal, the returned payouts that the batches from firstOrdinal on do not omit.
func (l *Ledger) findReturnedPayouts(firstOrdinal int) (map[int]stopReasons, error) {
	returned := map[int]stopReasons{}
	if firstOrdinal > l.getLastOrdinal() || l.batches[firstOrdinal].earlierReturnCount == len(l.returnedIDs) {
		return returned, nil
	}
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	for _, requestID := range l.returnedIDs[l.batches[firstOrdinal].earlierReturnCount:] {
		at, isFound, err := l.index.findLocation(computeKey(keyPayment, requestID))
		if err != nil {
			return nil, l.index.discardIfCorrupt(err)
		}
		if ordinal := at.getBatch(); isFound && ordinal >= firstOrdinal && !l.batches[ordinal].isOmitted[requestID] {
			if returned[ordinal] == nil {
				returned[ordinal] = stopReasons{}
			}
			returned[ordinal][requestID] = "returned"
		}
	}
	return returned, nil
}

// ListBatchesWithReturns returns the numbers of the batches that have a returned payout, and that no run has
// stated to be booked. The payment system must not book what an earlier call has listed or exported for them.
func (l *Ledger) ListBatchesWithReturns() (numbers []int, err error) {
	returned, err := l.findReturnedPayouts(l.lastBooked - l.batches[0].Number + 1)
	for _, ordinal := range slices.Sorted(maps.Keys(returned)) {
		numbers = append(numbers, l.batches[ordinal].Number)
	}
	return numbers, err
}

func (j *journal) hasUncheckedVoids(ordinal int) bool {
	return j.batches[ordinal].Count > 0 && !slices.Equal(j.batches[ordinal].checkedVoids, j.voids)
}

// findExpiredPayouts returns the payouts that a batch does not omit, and whose pay_by has passed.
func (l *Ledger) findExpiredPayouts(ordinal int) (stopReasons, error) {
	batch, now, reasons := &l.batches[ordinal], l.getTime(), stopReasons{}
	if earliest := (receipt.Payout{PayBy: batch.PayBy}); batch.PayoutSum != nil && earliest.CheckDate(now) == nil {
		return reasons, nil
	}
	return reasons, l.scanBookablePayouts(ordinal, func(payout *receipt.Payout, _ []byte, _ int64) error {
		if payout.CheckDate(now) != nil {
			reasons[payout.RequestID] = "past its pay_by " + payout.PayBy
		}
		return nil
	})
}

// checkBookable fails if a batch from firstOrdinal to lastOrdinal may have a stopped payout. It does not ask the parties.
func (l *Ledger) checkBookable(firstOrdinal, lastOrdinal int) error {
	returned, err := l.findReturnedPayouts(firstOrdinal)
	if err != nil {
		return err
	}
	for ordinal := firstOrdinal; ordinal <= lastOrdinal; ordinal++ {
		reasons, err := l.findExpiredPayouts(ordinal)
		if err != nil {
			return err
		}
		maps.Copy(reasons, returned[ordinal])
		if len(reasons) > 0 {
			return l.newStoppedError(ordinal, reasons)
		}
		if l.hasUncheckedVoids(ordinal) {
			return fmt.Errorf("%w: batch %d is older than a void that may cover its payouts; run `custody bank accept` with the payment system's --last-batch first", ErrStoppedPayouts, l.batches[ordinal].Number)
		}
	}
	return nil
}

// findVoidPayouts looks up each payout in the log, because a batch has neither its submitter nor its log time.
func (v *logView) findVoidPayouts(ordinal int) (stopReasons, error) {
	batch, reasons := &v.ledger.batches[ordinal], stopReasons{}
	var mutex sync.Mutex
	lookups, ctx := errgroup.WithContext(v.ctx)
	lookups.SetLimit(maxOpenLookups)
	err := batch.scanFile(v.ledger.getBatchPath(ordinal), func(line []byte, _ int64) error {
		payout, err := receipt.ParseRecord(line)
		if err != nil || batch.isOmitted[payout.RequestID] {
			return err
		}
		lookups.Go(func() error {
			reason, err := v.findVoidReason(payout.RequestID)
			if reason != "" {
				mutex.Lock()
				defer mutex.Unlock()
				reasons[payout.RequestID] = reason
			}
			return err
		})
		return ctx.Err()
	})
	if lookupErr := lookups.Wait(); lookupErr != nil {
		return nil, fmt.Errorf("compare batch %d with a later void: %w", batch.Number, lookupErr)
	}
	return reasons, err
}

func (v *logView) findVoidReason(requestID string) (string, error) {
	logged, err := v.findRequest(requestID)
	if err != nil {
		return "", v.abortRequests(err)
	}
	if logged == nil {
		return "not in the log", nil // A run without a quorum has accepted the receipt of a fork.
	}
	entry, err := receipt.ParseRequestEntry(logged.Data)
	if err != nil || v.ledger.voids.FindVoid(&entry) == nil {
		return "", err
	}
	return "void", nil
}

// omitStoppedPayouts makes the batches above options.LastBatch bookable, or fails. Each omitted payout
// gets a return at position, unless it has one. An empty batch follows, whose hash covers the omissions.
func (v *logView) omitStoppedPayouts(options *AcceptOptions, position *logPosition) error {
	l := v.ledger
	for _, number := range options.UnbookedBatches {
		if lastBooked := max(options.LastBatch, l.lastBooked); number <= lastBooked || number > l.getLastBatch() {
			return fmt.Errorf("--unbooked-batch is %d, but this run or an earlier one states that batch %d is booked, and the ledger ends with batch %d", number, lastBooked, l.getLastBatch())
		}
	}
	firstOrdinal := options.LastBatch - l.batches[0].Number + 1
	returned, err := l.findReturnedPayouts(firstOrdinal)
	if err != nil {
		return err
	}
	var records []record
	var failures []error
	for ordinal := firstOrdinal; ordinal < len(l.batches); ordinal++ {
		number, change := l.batches[ordinal].Number, record{}
		reasons, err := l.findExpiredPayouts(ordinal)
		if err != nil {
			return err
		}
		if l.hasUncheckedVoids(ordinal) {
			void, err := v.findVoidPayouts(ordinal)
			if err != nil {
				return err
			}
			maps.Copy(reasons, void)
			change.VoidsChecked = number
		}
		maps.Copy(reasons, returned[ordinal])
		switch {
		case len(reasons) > 0 && !slices.Contains(options.UnbookedBatches, number):
			failures = append(failures, l.newStoppedError(ordinal, reasons))
		case len(reasons) > 0 && position == nil:
			failures = append(failures, fmt.Errorf("%w: no payout of batch %d is omitted without a quorum, because its return needs the log's size", ErrStoppedPayouts, number))
		case len(reasons) > 0:
			change.Omitted, change.Position = &omission{number, slices.Sorted(maps.Keys(reasons))}, position
			records = append(records, change)
		case change.VoidsChecked != 0:
			records = append(records, change)
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	if !slices.ContainsFunc(records, func(change record) bool { return change.Omitted != nil }) {
		return l.commitRecords(records...)
	}
	if _, err := l.commitEmptyBatch(append(records, record{})...); err != nil {
		return err
	}
	return l.updateIndex()
}

// ListOmittedPayouts returns the request IDs that the batch with this number has, but that its listed file
// and its export omit. Each has a return: see GetReturnLogSize.
func (l *Ledger) ListOmittedPayouts(number int) []string {
	if ordinal := number - l.batches[0].Number; ordinal > 0 && ordinal < len(l.batches) {
		return slices.Sorted(maps.Keys(l.batches[ordinal].isOmitted))
	}
	return nil
}

// scanBookablePayouts calls visit with each payout of a batch that is not omitted.
func (l *Ledger) scanBookablePayouts(ordinal int, visit func(payout *receipt.Payout, line []byte, offset int64) error) error {
	batch, path := &l.batches[ordinal], l.getBatchPath(ordinal)
	return batch.scanFile(path, func(line []byte, offset int64) error {
		payout, err := receipt.ParseRecord(line)
		if err != nil {
			return newDamagedError("%s at offset %d: %w", path, offset, err)
		}
		if batch.isOmitted[payout.RequestID] {
			return nil
		}
		return visit(&payout, line, offset)
	})
}

// writeReducedBatch writes a batch without its omitted payouts. The file is derived, so each listing replaces it.
func (l *Ledger) writeReducedBatch(ordinal int) (path string, err error) {
	path = filepath.Join(l.directory, reducedDirectoryName, filepath.Base(l.getBatchPath(ordinal)))
	if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
		return "", err
	}
	file, err := durable.NewPendingFile(path, durable.FileMode)
	if err != nil {
		return "", err
	}
	defer file.Discard()
	output := bufio.NewWriterSize(file, fileBufferSize)
	err = l.scanBookablePayouts(ordinal, func(_ *receipt.Payout, line []byte, _ int64) error {
		_, _ = output.Write(line) // WriteByte repeats its error.
		return output.WriteByte('\n')
	})
	if err == nil {
		err = output.Flush()
	}
	if err != nil {
		return "", err
	}
	return path, file.Commit()
}
