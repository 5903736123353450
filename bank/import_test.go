package bank

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// Every line of these files is a valid request ID, but not that of a paid payout.
func TestImportRefusesFormattedIDs(t *testing.T) {
	s := newService(t)
	for expected, texts := range map[string][]string{
		"has quotes": {
			"[\n  \"a\",\n  \"b\"\n]", "Paid\nrequest_id\n\"a\"\n\"b\"", "a\n\"b,1\"\nc\nd", "a\n'0012\nc", "a\n=\"0012\"\nc", "a\n'b'\nc",
		},
		"ends with a field separator": {"a\nb;\nc", "a,\nb\nc"},
		"scientific notation":         {"99999999999\n1.23457E+11"},
		"as in a table": {
			"a,12.50", "Report\nid,amount\na,5\nTotal 1", " id | amount\n----+---\n a | 5\n b | 5\n(2 rows)", "a   5\nb   5", "a 5.00\nb 7.50", "a;1\nb;2\nend",
			"a 2040-01-08", "a PAID", "a 1250 JPY", "a -12.50", "a $12.50", "      1 a\n      1 b",
		},
	} {
		for _, text := range texts {
			b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
			assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, text), expected)
		}
	}
}

func TestImportKeepsUnusualIDs(t *testing.T) {
	s := newService(t)
	for hasVerbatimIDs, requestIDs := range map[bool][]string{false: {"INV 2040 1", "a,1", "O'Neil", `5" disk`, "#7", "{x}"}, true: {`"a"`, "b,1", "c,2"}} {
		b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
		paid := strings.NewReader(strings.Join(requestIDs, "\n"))
		assert.RequireValue(Create(b.directory, Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: paid, HasVerbatimIDs: hasVerbatimIDs}))
		for _, requestID := range requestIDs {
			b.checkOutcome(b.signPayout(requestID), earlier)
		}
	}
}

// A bank has lost its ledger, imports the lines that it booked, and repeats its returns.
func TestImportedFamilyIsPaidOnce(t *testing.T) {
	s := newService(t)
	first, unpaid := s.signPayout("first"), s.signPayout("unpaid")
	booked := []*receipt.Receipt{s.signReplacement("third", first), first, s.signReplacement("second", first), s.signReplacement("instead", unpaid)}
	var lines []string
	for _, signed := range booked {
		lines = append(lines, string(signed.Message))
	}
	b := s.createBank(t, ownBank, ownKeys, lines...)
	b.checkOutcomes(append(booked, unpaid), earlier, earlier, earlier, earlier, `payout "instead"`)
	assert.RequireValue(b.recordReturn("first"))
	assert.RequireValue(b.recordReturn("second"))
	early := b.signReplacement("early", first)
	b.checkOutcome(early, `payout "third" of the same family was paid before this ledger began`)
	assert.RequireValue(b.recordReturn("third"))
	b.checkOutcomes([]*receipt.Receipt{early, b.signReplacement("fourth", first)}, "logged after that", accepted)
	b.checkOutcome(b.signReplacement("fifth", first), `payout "fourth"`)
	b.checkPaidIDs("fourth")
}

func TestRejectionNamesEachPaidMember(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	b := s.createBank(t, ownBank, ownKeys, "first", string(s.signReplacement("mistyped", first).Message))
	replacement := s.signReplacement("second", first)
	b.checkOutcomes([]*receipt.Receipt{replacement, replacement}, `payout "mistyped"`, `payout "first"`)
	_, err := b.recordRefusals(0, replacement)
	assert.CheckErrorText(t, err, `payout "mistyped"`)
	assert.CheckErrorText(t, err, `payout "first"`)
}

func TestCreateKeepsOtherFilesOfItsDirectory(t *testing.T) {
	s := newService(t)
	for name, isRefused := range map[string]bool{"paid.txt": false, filepath.Join(indexDirectoryName, "paid.txt"): true} {
		directory := t.TempDir()
		path := filepath.Join(directory, name)
		assert.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		assert.RequireNoError(t, os.WriteFile(path, []byte("a\r\n"), 0o600))
		paid := assert.RequireValue(os.Open(path))
		_, err := Create(directory, Config{Bank: ownBank, Policy: s.Policy, Keys: parseKeys(ownKeys), Paid: paid})
		assert.RequireNoError(t, paid.Close())
		content, readErr := os.ReadFile(path)
		if (err != nil) != isRefused || string(content) != "a\r\n" {
			t.Errorf("%s: Create returned %v, and the file then has %q and the read error %v", name, err, content, readErr)
		}
	}
}

func TestChangedImportedIDIsNotPaidAgain(t *testing.T) {
	s := newService(t)
	receipts := []*receipt.Receipt{s.signPayout("00042"), s.signPayout("lower"), s.signPayout("UPPER"), s.signPayout("row"), s.signPayout("aB"), s.signPayout("Ab")}
	b := s.createBank(t, ownBank, ownKeys, "42", "LOWER", "upper", "7 row PAID", "aB", "new")
	b.checkOutcomes(receipts, earlier, earlier, earlier, `field of the imported line "7 row PAID"`, earlier, accepted)
	b.checkOutcome(b.signPayout("NEW"), accepted)
	variants := []*receipt.Receipt{receipts[0], receipts[3]}
	for _, first := range variants {
		b.checkOutcome(b.signReplacement(first.RequestID+"-a", first), strconv.Quote(first.RequestID))
		assert.RequireValue(b.recordReturn(first.RequestID))
		b.checkOutcome(first, earlier)
	}
	// Only the payment of a replacement needs HasNoUnknownReplacements.
	assert.RequireValue(b.acceptWithOptions(AcceptOptions{HasNoUnknownReplacements: true}, receipts[1]))
	for _, first := range variants {
		b.checkOutcomes([]*receipt.Receipt{first, b.signReplacement(first.RequestID+"-b", first)}, earlier, accepted)
	}
	b.checkOutcome(b.signReplacement("UPPER-a", receipts[2]), `"UPPER"`)
	b.checkPaidIDs("Ab NEW 00042-b row-b")
}

// listingReader records the hidden files that a kill during its Read would leave in directory, and fails.
type listingReader struct {
	directory string
	paths     []string
}

func (r *listingReader) Read([]byte) (int, error) {
	r.paths = assert.RequireValue(filepath.Glob(filepath.Join(r.directory, ".tmp*")))
	return 0, io.ErrClosedPipe
}

func TestCreateRemovesTemporaryFileOfAKilledImport(t *testing.T) {
	reader := &listingReader{directory: t.TempDir()}
	config := Config{Bank: ownBank, Policy: newService(t).Policy, Keys: parseKeys(ownKeys), Paid: reader}
	if _, err := Create(reader.directory, config); err == nil || len(reader.paths) != 1 {
		t.Fatalf("Create returned %v and used the temporary files %q, expected an error and one file", err, reader.paths)
	}
	assert.RequireNoError(t, os.WriteFile(reader.paths[0], []byte("x\ny\nz\n"), 0o600))
	config.Paid = strings.NewReader("a\n")
	assert.RequireValue(Create(reader.directory, config))
	imported := assert.RequireValue(os.ReadFile(filepath.Join(reader.directory, importName)))
	if paths := assert.RequireValue(filepath.Glob(filepath.Join(reader.directory, ".tmp*"))); len(paths) > 0 || string(imported) != "a\n" {
		t.Errorf("the directory has the temporary files %q and the import %q, expected none and one ID", paths, imported)
	}
}

func TestCreateKeepsImportOfLostLedger(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys, "a", "b")
	path := filepath.Join(b.directory, importName)
	for _, name := range []string{journalName, batchDirectoryName, indexDirectoryName} {
		assert.RequireNoError(t, os.RemoveAll(filepath.Join(b.directory, name)))
	}
	importOwnFile := func(booked io.Reader, lastBatch int) error {
		paid := assert.RequireValue(os.Open(path))
		defer paid.Close()
		return b.createFromConfig(&Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: paid, Booked: booked, LastBatch: lastBatch, HasNoHistoryHash: true, HasNoRefusals: true})
	}
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys), "move it out")
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, `"a"`), "has quotes")
	assert.CheckErrorText(t, importOwnFile(bytes.NewReader(b.signPayout("c").Message), 1), "move it out")
	assert.RequireNoError(t, importOwnFile(nil, 0))
	b.checkOutcomes([]*receipt.Receipt{b.signPayout("a"), b.signPayout("b")}, earlier, earlier)
}

func TestBookedLinesAreNotTakenForFirstImport(t *testing.T) {
	b := &testBank{newService(t), t, filepath.Join(t.TempDir(), "ledger")}
	first := b.signPayout("first")
	importLines := func(text string) error {
		return b.createFromConfig(&Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: strings.NewReader(text)})
	}
	assert.CheckErrorText(t, importLines("a\n"+string(first.Message)), "pass them as --booked")
	assert.RequireNoError(t, importLines("first\n"+string(b.signReplacement("second", first).Message)))
}

func TestImportFileKeepsFamilies(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	replacement := s.signReplacement("second", first)
	b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
	importLedger := func(directory string) error {
		path := filepath.Join(directory, importName)
		return b.createFromConfig(&Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: bytes.NewReader(assert.RequireValue(os.ReadFile(path))), PaidPath: path})
	}
	assert.CheckErrorText(t, importLedger(filepath.Join("testdata", "ledger-v1")), `that "instead" replaces "unpaid"`)
	assert.RequireNoError(t, importLedger(s.createBank(t, ownBank, ownKeys, string(replacement.Message)).directory))
	b.checkOutcomes([]*receipt.Receipt{first, replacement}, `payout "second"`, earlier)
}

func TestReturnNeedsLoggedSpelling(t *testing.T) {
	s := newService(t)
	first := s.signPayout("payout-1")
	b := s.createBank(t, ownBank, ownKeys, "PAYOUT-1")
	for _, spelling := range []string{"PAYOUT-1", "Payout-1"} {
		_, err := b.recordReturn(spelling)
		assert.CheckErrorText(t, err, "is not in the log")
	}
	assert.RequireValue(b.recordReturn("payout-1"))
	b.checkOutcome(b.signReplacement("second", first), accepted)
}

func TestVariantIsFoundBeforeLoggedLine(t *testing.T) {
	s := newService(t)
	receipts := []*receipt.Receipt{s.signPayout("ab"), s.signPayout("Ab")}
	s.createBank(t, ownBank, ownKeys, "AB", "Ab").checkOutcomes(receipts, earlier, earlier)
}

func TestVariantIsNotPaidAfterInitWithSlowClock(t *testing.T) {
	b := &testBank{newService(t), t, filepath.Join(t.TempDir(), "ledger")}
	paid := b.signPayout("a")
	config := Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: strings.NewReader("A")}
	assert.RequireValue(createWithClock(b.directory, &config, func() time.Time { return b.now.Add(-time.Hour) }))
	b.checkOutcomes([]*receipt.Receipt{paid, b.signPayout("b")}, `imported line "A"`, accepted)
	b.checkOutcome(paid, `imported line "A"`)
}

func TestReceiptRevealsFamilyOfImportedID(t *testing.T) {
	s := newService(t)
	first := s.signPayout("first")
	paid, other := s.signReplacement("second", first), s.signPayout("other")
	b := s.createBank(t, ownBank, ownKeys, "second")
	b.checkOutcomes([]*receipt.Receipt{paid, other}, earlier, accepted)
	b.checkOutcomes([]*receipt.Receipt{first, s.signReplacement("third", first)}, `payout "second"`, `payout "second"`)
	assert.RequireValue(b.recordReturn("second"))
	b.checkOutcome(s.signReplacement("fourth", first), accepted)

	b = s.createBank(t, ownBank, ownKeys, "second")
	_, _, err := b.acceptFile(0, formatReceipts(first, paid))
	assert.CheckErrorText(t, err, `"second" replaces "first"`)
	b.checkOutcomes([]*receipt.Receipt{first, paid}, `payout "second"`, earlier)
}

// createSuccessor creates the successor of a ledger whose only batch has booked.
func (s *service) createSuccessor(t *testing.T, paidText string, booked ...*receipt.Receipt) *testBank {
	b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
	var bookedText string
	for _, signed := range booked {
		bookedText += string(signed.BuildRecord()) + "\n"
	}
	assert.RequireNoError(t, b.createFromConfig(&Config{
		Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: strings.NewReader(paidText), Booked: strings.NewReader(bookedText), LastBatch: 1,
		HasNoHistoryHash: true, HasNoRefusals: true,
	}))
	return b
}

func (b *testBank) checkSuccessorOutcome(signed *receipt.Receipt, expected string) {
	b.t.Helper()
	decisions, _, err := b.acceptFile(1, formatReceipts(signed))
	assert.RequireNoError(b.t, err)
	if outcome := describeOutcome(decisions[0]); !strings.Contains(outcome, expected) {
		b.t.Errorf("%q: outcome is %q, expected %q", signed.RequestID, outcome, expected)
	}
}

func TestRequestIDThatIsAPayoutMessageStaysAnID(t *testing.T) {
	s := newService(t)
	inner := receipt.Payout{RequestID: "a", KeyID: "k", Beneficiary: "b", Amount: receipt.Amount{Currency: receipt.Currency{'J', 'P', 'Y'}, MinorUnits: 1}}
	requestID := string(assert.RequireValue(inner.BuildMessage()))
	paid, unpaid := s.signPayout(requestID), s.signPayout("a")
	successor := s.createSuccessor(t, "other", paid)
	successor.checkSuccessorOutcome(paid, earlier)
	successor.checkSuccessorOutcome(unpaid, accepted)

	b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, requestID), "both a request ID and a payout message")
	assert.RequireNoError(t, b.createFromConfig(&Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Paid: strings.NewReader(requestID), HasVerbatimIDs: true}))
	b.checkOutcomes([]*receipt.Receipt{paid, unpaid}, earlier, accepted)

	inner.Replaces = "f"
	if size := len(assert.RequireValue(inner.BuildMessage())); size <= protocol.MaxRequestIDSize {
		t.Errorf("the shortest replacement has %d bytes, so the import cannot tell it from a request ID", size)
	}
}

// The first ledger began before the payouts were logged, which its successor cannot know.
func TestSuccessorReportsNoVariantAsPaid(t *testing.T) {
	s := newService(t)
	booked, unpaid, otherSeries := s.signPayout("2002"), s.signPayout("001001"), s.signPayout("002002")
	b := s.createSuccessor(t, "1001", booked)
	b.checkSuccessorOutcome(unpaid, `imported line "1001"`)
	b.checkSuccessorOutcome(otherSeries, accepted)
	assert.RequireValue(b.recordReturn("001001"))
	b.checkSuccessorOutcome(s.signReplacement("second", unpaid), accepted)
}

func TestLineThatIsLoggedAfterTheImportStillBlocksItsVariant(t *testing.T) {
	s := newService(t)
	paid := s.signPayout("001001")
	b := s.createBank(t, ownBank, ownKeys, "1001")
	booked := s.signPayout("booked")
	b.checkOutcome(booked, accepted)
	s.signPayout("1001")
	b.checkOutcome(paid, `imported line "1001"`)
	s.createSuccessor(t, "1001", booked).checkSuccessorOutcome(paid, `imported line "1001"`)
}

func TestCreateRefusesPolicyThatRejectsValidReceipts(t *testing.T) {
	b := &testBank{newService(t), t, filepath.Join(t.TempDir(), "ledger")}
	for original, edited := range map[string]string{"group custody 5": "group custody 6", " party-6 party-7\n": " party-6\n"} {
		policy := assert.RequireValue(receipt.ParsePolicy(bytes.Replace(b.Policy.Text, []byte(original), []byte(edited), 1)))
		err := b.createFromConfig(&Config{Bank: ownBank, Policy: policy, Keys: parseKeys(ownKeys), HasNoEarlierPayments: true})
		assert.CheckErrorText(t, err, "any 5 parties")
	}
}

func TestHistoryHashNeedsBatch(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	signed := b.signPayout("a")
	b.checkOutcome(signed, accepted)
	options := AcceptOptions{HistoryHash: b.getHistoryHash(1)}
	assert.CheckErrorText(t, b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.Accept(t.Context(), bytes.NewReader(formatReceipts(signed)), options)
		return err
	}), "last taken batch is 0")
}
