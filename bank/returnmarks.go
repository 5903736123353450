package bank

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// No booked batch covers the return of a payout whose own batch is unbooked, so a recovered ledger can lack
// it and still have the payment system's hash. The payment system therefore appends a mark to that hash.
// A mark is "+", the markDigest of each stopped payout in hexadecimal, "@" and the log size of their returns.

// A ledger with a million returns takes one of them for a lost one with a probability of 2^-28.
const markDigestSize = 6

type markDigest [markDigestSize]byte

func computeMarkDigest(requestID string) markDigest {
	return markDigest(hashFields(markDigestSize, "return", requestID))
}

// returnMarks maps a log size to the payouts that were stopped at that size.
type returnMarks map[uint64][]markDigest

func (m returnMarks) listDistinctDigests(logSize uint64) []markDigest {
	return slices.Compact(slices.SortedFunc(slices.Values(m[logSize]), func(a, b markDigest) int { return bytes.Compare(a[:], b[:]) }))
}

func (m returnMarks) String() string {
	var text []byte
	for _, logSize := range slices.Sorted(maps.Keys(m)) {
		text = append(text, '+')
		for _, id := range m.listDistinctDigests(logSize) {
			text = hex.AppendEncode(text, id[:])
		}
		text = fmt.Appendf(text, "@%d", logSize)
	}
	return string(text)
}

// addAdvice extends an error that may lead to --no-history-hash, so that the marks are not dropped with the digits.
func (m returnMarks) addAdvice(err error) error {
	if err == nil || len(m) == 0 {
		return err
	}
	return fmt.Errorf("%w; beside --no-history-hash, still pass the marks to each run, as --history-hash with the stored value from its first \"+\" on", err)
}

// cutReturnMarks splits a stored history hash into its digits and its marks.
func cutReturnMarks(text string) (digits string, marks returnMarks, err error) {
	fields := strings.Split(text, "+")
	marks = returnMarks{}
	for _, field := range fields[1:] {
		digestsText, sizeText, _ := strings.Cut(field, "@")
		digests, digestsErr := hex.DecodeString(digestsText)
		logSize, sizeErr := strconv.ParseUint(sizeText, 10, 64)
		if digestsErr != nil || sizeErr != nil || len(digests) == 0 || len(digests)%markDigestSize != 0 {
			return "", nil, fmt.Errorf("the history hash has the suffix %.40q, expected a whole mark as `custody bank return` prints it, such as +5be1c07a92d4@2100", "+"+field)
		}
		for id := range slices.Chunk(digests, markDigestSize) {
			marks[logSize] = append(marks[logSize], markDigest(id))
		}
	}
	return fields[0], marks, nil
}

// buildReturnMarks returns the marks of those requestIDs whose returns the bank has recorded itself. Every ledger
// finds a void or expired payout again, so the return of its omission needs none.
func (j *journal) buildReturnMarks(requestIDs []string) returnMarks {
	marks := returnMarks{}
	for _, requestID := range requestIDs {
		if logSize := j.returnedAt[requestID].Size; logSize > 0 && !j.isReturnedByOmission[requestID] {
			marks[logSize] = append(marks[logSize], computeMarkDigest(requestID))
		}
	}
	return marks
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

// checkReturnMarks fails unless each payout of marks has a return, at any log size, or a lapsed one, whose payout is paid already.
func (j *journal) checkReturnMarks(marks returnMarks) error {
	if len(marks) == 0 {
		return nil
	}
	isRecorded := map[markDigest]bool{}
	for _, requestID := range slices.AppendSeq(slices.Clip(j.returnedIDs), maps.Keys(j.hasLapsedReturn)) {
		isRecorded[computeMarkDigest(requestID)] = true
	}
	for _, logSize := range slices.Sorted(maps.Keys(marks)) {
		digests := marks.listDistinctDigests(logSize)
		markedCount := len(digests)
		if missing := slices.DeleteFunc(digests, func(id markDigest) bool { return isRecorded[id] }); len(missing) > 0 {
			return fmt.Errorf("%w: it lacks %d of the %d returns at log size %d that the history hash names; repeat the returns that are stored with that size, with `custody bank return --log-size %d`, and then this run",
				ErrMissingReturns, len(missing), markedCount, logSize, logSize)
		}
	}
	return nil
}

// FormatReturnMarks returns what the payment system appends to its stored history hash, or stores as that
// hash before the first batch, when it stores the returns of requestIDs. It names each of these payouts
// unless a run has stated that its batch is booked.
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
	requestIDs = slices.Sorted(slices.Values(requestIDs))
	return l.buildReturnMarks(slices.DeleteFunc(stoppedIDs, func(requestID string) bool {
		_, isRequested := slices.BinarySearch(requestIDs, requestID)
		return !isRequested
	})).String(), nil
}
