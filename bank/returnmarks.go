package bank

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// No booked batch covers the return of a payout whose own batch is unbooked, so a recovered ledger can lack
// it and still have the payment system's hash. The payment system therefore appends a mark to that hash.

const returnMarkFormat = "+%d@%d"

// returnMarks maps a log size to the least number of returns that a ledger must have at that size.
type returnMarks map[uint64]int

func (m returnMarks) String() string {
	var text strings.Builder
	for _, logSize := range slices.Sorted(maps.Keys(m)) {
		fmt.Fprintf(&text, returnMarkFormat, m[logSize], logSize)
	}
	return text.String()
}

// cutReturnMarks splits a stored history hash into its digits and its marks.
func cutReturnMarks(text string) (digits string, marks returnMarks, err error) {
	fields := strings.Split(text, "+")
	marks = returnMarks{}
	for _, field := range fields[1:] {
		var returnCount int
		var logSize uint64
		_, err := fmt.Sscanf("+"+field, returnMarkFormat, &returnCount, &logSize)
		if err != nil || returnCount < 1 || fmt.Sprintf(returnMarkFormat, returnCount, logSize) != "+"+field {
			return "", nil, fmt.Errorf("the history hash has the suffix %.40q, expected a mark as `custody bank return` prints it, such as +1@2100", "+"+field)
		}
		marks[logSize] = max(marks[logSize], returnCount)
	}
	return fields[0], marks, nil
}

// buildReturnMarks returns the marks of those requestIDs whose returns the bank has recorded itself. Every ledger
// finds a void or expired payout again, so the return of its omission needs none. A mark counts every return at its
// log size, as checkReturnMarks does, because an uncounted one could stand in for a lost one.
func (j *journal) buildReturnMarks(requestIDs []string) returnMarks {
	marks := returnMarks{}
	for _, requestID := range requestIDs {
		if logSize := j.returnedAt[requestID].Size; logSize > 0 && !j.isReturnedByOmission[requestID] {
			marks[logSize] = 0
		}
	}
	if len(marks) == 0 {
		return marks
	}
	returnCounts := j.countReturnsBySize()
	for logSize := range marks {
		marks[logSize] = returnCounts[logSize]
	}
	return marks
}

// statedReturn is a return at one of the log sizes that the payment system has stored for it.
type statedReturn struct {
	RequestID string `json:"request_id"`
	LogSize   uint64 `json:"log_size"`
}

func (j *journal) countReturnsBySize() map[uint64]int {
	returnCounts := map[uint64]int{}
	for _, position := range j.returnedAt {
		returnCounts[position.Size]++
	}
	for stated := range j.hasOtherSize {
		if j.returnedAt[stated.RequestID].Size != stated.LogSize {
			returnCounts[stated.LogSize]++
		}
	}
	return returnCounts
}

// buildOtherSizeRecords lets the recorded returns of requestIDs count at logSize too. A return that was repeated without
// its size has two sizes and two marks. It keeps its recorded position, so no further replacement becomes payable.
// A return that this ledger has recorded as new at a smaller size was never lost, and must not stand in for a lost one.
func (j *journal) buildOtherSizeRecords(requestIDs []string, logSize uint64) (records []record) {
	for _, requestID := range requestIDs {
		position, stated := j.returnedAt[requestID], statedReturn{requestID, logSize}
		isRepeated := position.Size > 0 && position.Time.IsZero()
		if logSize > 0 && logSize != position.Size && (logSize < position.Size || isRepeated) && !j.hasOtherSize[stated] {
			records = append(records, record{OtherSize: &stated})
		}
	}
	return records
}

// listStoppedIDs returns the omitted and the early returned payouts that no batch up to lastOrdinal has.
func (j *journal) listStoppedIDs(lastOrdinal int) []string {
	isStopped := maps.Clone(j.isReturnedEarly)
	for ordinal := range j.batches {
		for requestID := range j.batches[ordinal].isOmitted {
			isStopped[requestID] = ordinal > lastOrdinal
		}
	}
	maps.DeleteFunc(isStopped, func(_ string, isLater bool) bool { return !isLater })
	return slices.Collect(maps.Keys(isStopped))
}

// checkReturnMarks fails unless the ledger has the returns of marks.
func (j *journal) checkReturnMarks(marks returnMarks) error {
	if len(marks) == 0 {
		return nil
	}
	returnCounts := j.countReturnsBySize()
	for _, logSize := range slices.Sorted(maps.Keys(marks)) {
		if returnCounts[logSize] < marks[logSize] {
			return fmt.Errorf("%w: it has %d of the %d returns at log size %d that the history hash states; repeat them, including those of omitted payouts, with `custody bank return --log-size %d`, and then this run",
				ErrMissingReturns, returnCounts[logSize], marks[logSize], logSize, logSize)
		}
	}
	return nil
}

// FormatReturnMarks returns what the payment system appends to its stored history hash, or stores as that
// hash before the first batch, when it stores the returns of requestIDs. It has a mark for each of their log sizes
// at which the bank has stopped a payout, and no run has stated that the batch of that payout is booked.
func (l *Ledger) FormatReturnMarks(requestIDs ...string) (string, error) {
	bookedOrdinal := l.lastBooked - l.batches[0].Number
	returned, err := l.findReturnedPayouts(bookedOrdinal + 1)
	if err != nil {
		return "", err
	}
	stoppedIDs := l.listStoppedIDs(bookedOrdinal)
	for _, reasons := range returned {
		stoppedIDs = slices.AppendSeq(stoppedIDs, maps.Keys(reasons))
	}
	allMarks, marks := l.buildReturnMarks(stoppedIDs), returnMarks{}
	for _, requestID := range requestIDs {
		if logSize := l.GetReturnLogSize(requestID); allMarks[logSize] > 0 {
			marks[logSize] = allMarks[logSize]
		}
	}
	return marks.String(), nil
}
