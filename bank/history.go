package bank

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/purlane/custody/receipt"
)

// A history hash has five parts, each a truncated SHA-256. The first chains the batch files in their
// order. A successor recomputes the other four from its import, and so can name the input that differs.
// They detect the bank's own mistakes: whoever can change the ledger's files needs no collision.
const (
	chainPartSize    = 7
	numberPartSize   = 4
	payoutsPartSize  = 8
	refusalsPartSize = 7
	keysPartSize     = 6
)

// idSum is an order-independent digest of a list of IDs: two sums of 64 bits of each one's SHA-256.
type idSum struct{ high, low uint64 }

func addID[Text string | []byte](sum *idSum, id Text) {
	hash := sha256.Sum256(append(make([]byte, 0, 256), id...))
	sum.high += binary.BigEndian.Uint64(hash[:])
	sum.low += binary.BigEndian.Uint64(hash[8:])
}

// MarshalText implements encoding.TextMarshaler.
func (s idSum) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *idSum) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%16x%16x", &s.high, &s.low)
	return err
}

func (s idSum) String() string { return fmt.Sprintf("%016x%016x", s.high, s.low) }

// statePart is one of the parts of a history hash that a successor can recompute.
type statePart struct {
	hash []byte
	// mismatch describes the cause and the remedy if a successor has another hash.
	mismatch   string
	isKeysPart bool
}

func hashFields(size int, fields ...string) []byte {
	hash := sha256.Sum256([]byte(strings.Join(fields, "\n"))) // A request ID has no line feed.
	return hash[:size]
}

// listStateParts requires that the journal has applied everything up to batch, which has a PayoutSum.
func (j *journal) listStateParts(batch *batchInfo) []statePart {
	return []statePart{
		{hash: hashFields(numberPartSize, "number", strconv.Itoa(batch.Number)),
			mismatch: "it is the hash of another batch, or an earlier version of this program wrote that batch; correct the number or the hash, or, for a batch of an earlier version, " +
				"check yourself that --paid, --booked and --refused are complete and pass --no-history-hash"},
		{hash: hashFields(payoutsPartSize, "payouts", batch.PayoutSum.String()),
			mismatch: "--paid and --booked have other payouts than the lost ledger; pass its own --paid file, and each line of its batches up to that one once, including the payouts that it omitted"},
		{hash: hashFields(refusalsPartSize, "refusals", j.refusalSum.String()),
			mismatch: "the lost ledger had other refusals; pass --refused with the receipts of all refusals up to that batch, and of no later one"},
		{hash: hashFields(keysPartSize, "keys", j.keysHash), isKeysPart: true,
			mismatch: "the lost ledger had another key list at that batch; pass that list, or state with --keys-changed that --keys is a later one"},
	}
}

// computeHistoryHash keeps the hash of a batch without a PayoutSum, which is the whole chain part.
func (j *journal) computeHistoryHash(previousHash string, batch *batchInfo, refusedIDs []string) string {
	fields := append([]string{previousHash, strconv.Itoa(batch.Number), batch.SHA256}, refusedIDs...)
	if batch.PayoutSum == nil {
		return hex.EncodeToString(hashFields(sha256.Size, fields...))
	}
	fields = append(fields, j.keysHash)
	if j.omissionSum != (idSum{}) {
		fields = append(fields, j.omissionSum.String())
	}
	hash := hashFields(chainPartSize, fields...)
	for _, part := range j.listStateParts(batch) {
		hash = append(hash, part.hash...)
	}
	return hex.EncodeToString(hash)
}

// computePayoutSum returns the sum of the import and all batches. It reads them if an earlier version wrote the last one.
func (l *Ledger) computePayoutSum() (sum idSum, err error) {
	if last := l.batches[l.getLastOrdinal()].PayoutSum; last != nil {
		return *last, nil
	}
	for ordinal := range l.batches {
		err := l.batches[ordinal].scanFile(l.getBatchPath(ordinal), func(line []byte, _ int64) error {
			var payout receipt.Payout
			if ordinal == 0 {
				payout, _ = parseImportedLine(line)
			} else {
				payout, _ = receipt.ParseRecord(line) // The file's hash shows any damage.
			}
			addID(&sum, payout.RequestID)
			return nil
		})
		if err != nil {
			return sum, err
		}
	}
	return sum, nil
}

// GetHistoryHash returns 64 hexadecimal digits that cover the import, the key list, and all batches, refusals and omissions
// up to the batch with this number. It returns "" unless this ledger has written that batch, or has verified its hash in Create.
// The digits never change. If the ledger has stopped a payout of a later batch, its mark follows them: see FormatReturnMarks.
func (l *Ledger) GetHistoryHash(number int) string {
	digits := l.getHistoryDigits(number)
	if digits == "" {
		return ""
	}
	return digits + l.buildReturnMarks(l.listStoppedIDs(number-l.batches[0].Number)).String()
}

func (l *Ledger) getHistoryDigits(number int) string {
	if ordinal := number - l.batches[0].Number; ordinal > 0 && ordinal < len(l.batches) || ordinal == 0 && l.hasVerifiedImport {
		return l.batches[ordinal].historyHash
	}
	return ""
}

// parseHistoryHash returns no hash if the batch with this number needs none, or if isAbsenceStated is true. That statement is only about the digits.
func parseHistoryHash(number int, text string, isAbsenceStated bool) (hash []byte, marks returnMarks, err error) {
	digits, marks, err := cutReturnMarks(text)
	if err != nil {
		return nil, nil, err
	}
	hash, err = parseHistoryDigits(number, digits, isAbsenceStated)
	return hash, marks, marks.addAdvice(err)
}

func parseHistoryDigits(number int, text string, isAbsenceStated bool) ([]byte, error) {
	hash, err := hex.DecodeString(text)
	switch {
	case text != "" && isAbsenceStated:
		return nil, errors.New("--no-history-hash contradicts the digits of --history-hash")
	case text == "" && (number == 0 || isAbsenceStated):
		return nil, nil
	case text == "":
		return nil, fmt.Errorf("--history-hash is missing, and only it shows that the ledger has the payment system's batch %d; "+
			"pass the hash that the payment system stored with that batch, or state with --no-history-hash that it has none, at the risk of paying again", number)
	case err != nil || len(hash) != sha256.Size:
		return nil, fmt.Errorf("the history hash of the last taken batch is %.80q, expected 64 hexadecimal digits", text)
	case number == 0:
		return nil, errors.New("a history hash is given, but the last taken batch is 0, which has none; pass the number of the batch that has this hash")
	}
	return hash, nil
}

// compareHistoryHash compares the payment system's history with the ledger's, and returns the marks that follow its hash.
// It requires that verifyBatches accepts options.LastBatch.
func (l *Ledger) compareHistoryHash(options *AcceptOptions) (returnMarks, error) {
	number, actual := options.LastBatch, l.getHistoryDigits(options.LastBatch)
	expected, marks, err := parseHistoryHash(number, options.HistoryHash, options.HasNoHistoryHash)
	switch {
	case number > 0 && actual == "" && !options.HasNoHistoryHash:
		return nil, cmp.Or(l.checkReturnMarks(marks), marks.addAdvice(fmt.Errorf("this successor ledger was created without a history hash, so it cannot check that of batch %d; "+
			"create it again with --history-hash, or check yourself that its import is complete and pass --no-history-hash until a later batch is booked", number)))
	case expected != nil && hex.EncodeToString(expected) != actual:
		return nil, newDamagedError("the payment system's batch %d has another history hash than the journal's", number)
	}
	return marks, err
}

// CheckHistory fails unless the ledger has every batch that the payment system has booked. It reads only LastBatch, HistoryHash
// and HasNoHistoryHash of options, and writes nothing. Until Close, ReadReturnFile then takes returns without the exported InstrId.
func (l *Ledger) CheckHistory(options AcceptOptions) error {
	err := l.verifyBatches(options.LastBatch)
	if err == nil && options.LastBatch < l.lastBooked {
		err = fmt.Errorf("--last-batch is %d, but an earlier run stated that batch %d is booked, so pass the payment system's current one", options.LastBatch, l.lastBooked)
	} else if err == nil {
		_, err = l.compareHistoryHash(&options)
	}
	l.isHistoryChecked = err == nil
	return err
}

// recordLastBooked checks the payment system's hash and marks, and records what options states about its history.
// It requires that verifyBatches accepts options.LastBatch.
func (l *Ledger) recordLastBooked(options *AcceptOptions) error {
	marks, err := l.compareHistoryHash(options)
	if err := cmp.Or(err, l.checkReturnMarks(marks)); err != nil {
		return err
	}
	number := options.LastBatch
	switch {
	case options.HasNoHistoryHash && number > 0:
		return l.commitRecords(record{LastBooked: number, HasNoHistoryHash: true})
	case number > l.lastBooked:
		return l.commitRecords(record{LastBooked: number})
	}
	return nil
}

// verifyImport compares first, the record that creates a successor, with the history hash of its last booked batch.
func verifyImport(first *record, expected []byte) error {
	imported := newLedger("")
	imported.applyRecord(first)
	var mismatches []string
	remaining := expected[chainPartSize:]
	for i, part := range imported.listStateParts(first.Batch) {
		if !bytes.HasPrefix(remaining, part.hash) && (!part.isKeysPart || !first.HasChangedKeys) {
			mismatches = append(mismatches, part.mismatch)
			if i == 0 {
				break // The other parts then mean nothing.
			}
		}
		remaining = remaining[len(part.hash):]
	}
	if len(mismatches) > 0 {
		return fmt.Errorf("no ledger is created, because the history hash does not fit batch %d: %s", first.Batch.Number, strings.Join(mismatches, ". Also, "))
	}
	return nil
}
