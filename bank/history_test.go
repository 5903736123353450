package bank

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// acceptExactly passes options as they are.
func (b *testBank) acceptExactly(options AcceptOptions, receipts ...*receipt.Receipt) (result *Result, err error) {
	err = b.useLedger(func(ledger *Ledger) (err error) {
		result, err = ledger.Accept(b.t.Context(), bytes.NewReader(formatReceipts(receipts...)), options)
		return err
	})
	return result, err
}

func (b *testBank) checkJournalText(expected string) {
	b.t.Helper()
	if text := assert.RequireValue(os.ReadFile(filepath.Join(b.directory, journalName))); !bytes.Contains(text, []byte(expected)) {
		b.t.Errorf("the journal is %q, expected it to contain %q", text, expected)
	}
}

func formatRecords(receipts ...*receipt.Receipt) (text string) {
	for _, signed := range receipts {
		text += string(signed.BuildRecord()) + "\n"
	}
	return text
}

// createSuccessorWith completes config with the bank, and with ownKeys and no earlier payments unless it has others.
func (s *service) createSuccessorWith(t *testing.T, config Config) (*testBank, error) {
	b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
	config.Bank, config.Policy, config.Keys, config.HasNoEarlierPayments = ownBank, s.Policy, cmp.Or(config.Keys, parseKeys(ownKeys)), config.Paid == nil
	err := b.createFromConfig(&config)
	if err != nil && hasLedger(b.directory) {
		t.Errorf("a ledger exists after the error %v", err)
	}
	return b, err
}

func TestHistoryHashIsRequired(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	b.checkOutcome(b.signPayout("a"), accepted)
	next := b.signPayout("b")
	_, err := b.acceptExactly(AcceptOptions{LastBatch: 1}, next)
	assert.CheckErrorText(t, err, "--history-hash is missing")
	assert.CheckErrorText(t, b.useLedger(func(ledger *Ledger) error {
		_, _, err := ledger.RecordRefusals(t.Context(), bytes.NewReader(formatReceipts(next)), AcceptOptions{LastBatch: 1})
		return err
	}), "--history-hash is missing")
	b.checkPaidIDs("a")
	assert.RequireValue(b.acceptExactly(AcceptOptions{LastBatch: 1, HasNoHistoryHash: true}, next))
	b.checkJournalText(`"last_booked":1,"no_history_hash":true`)
}

func TestSuccessorVerifiesItsImport(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys, "imported")
	first, second := lost.signPayout("a"), lost.signPayout("b")
	unpaid := lost.signPayout("refused")
	refused := lost.signReplacement("refused-2", unpaid)
	lost.checkOutcome(first, accepted)
	assert.RequireValue(lost.recordRefusals(1, refused))
	lost.checkOutcome(second, accepted)
	createSuccessor := func(edit func(*Config)) (*testBank, error) {
		config := Config{
			Paid: strings.NewReader("imported"), Booked: strings.NewReader(formatRecords(second, first)), Refused: bytes.NewReader(formatReceipts(refused, refused)),
			LastBatch: 3, HistoryHash: lost.getHistoryHash(3),
		}
		edit(&config)
		return lost.createSuccessorWith(t, config)
	}
	for _, test := range []struct {
		expected string
		edit     func(*Config)
	}{
		{"--history-hash is missing", func(c *Config) { c.HistoryHash = "" }},
		{"have other payouts", func(c *Config) { c.Booked = strings.NewReader(formatRecords(first)) }},
		{"have other payouts", func(c *Config) { c.Booked = strings.NewReader(formatRecords(first, first)) }},
		{"have other payouts", func(c *Config) { c.Paid = nil }},
		{"had other refusals", func(c *Config) { c.Refused = nil }},
		{"had other refusals", func(c *Config) { c.Refused, c.HasNoRefusals, c.HasChangedKeys = nil, true, true }},
		{"only for the successor", func(c *Config) { c.Booked, c.LastBatch, c.HistoryHash = nil, 0, "" }},
		{"is not a receipt", func(c *Config) { c.Refused = strings.NewReader("refused") }},
		{"had another key list", func(c *Config) { c.Keys = parseKeys("key-{0..9}") }},
		{"hash of another batch", func(c *Config) { c.HistoryHash = lost.getHistoryHash(2) }},
		{"--no-refusals", func(c *Config) { c.HistoryHash, c.HasNoHistoryHash, c.Refused = "", true, nil }},
	} {
		_, err := createSuccessor(test.edit)
		assert.CheckErrorText(t, err, test.expected)
	}

	b := assert.RequireValue(createSuccessor(func(c *Config) { c.Keys, c.HasChangedKeys = parseKeys("key-{0..9}"), true }))
	if _, err := b.acceptExactly(AcceptOptions{LastBatch: 3, HistoryHash: lost.getHistoryHash(2)}); !errors.Is(err, ErrDamaged) {
		t.Errorf("error with another hash is %v, expected ErrDamaged", err)
	}
	assert.RequireValue(b.acceptExactly(AcceptOptions{LastBatch: 3, HistoryHash: lost.getHistoryHash(3)}, first))
	third := b.signPayout("c")
	b.checkOutcomes([]*receipt.Receipt{first, second, unpaid, third}, earlier, earlier, "has refused", accepted)

	// The successor's own hash serves the next one.
	assert.RequireValue(createSuccessor(func(c *Config) {
		c.Keys, c.Booked, c.LastBatch, c.HistoryHash = parseKeys("key-{0..9}"), strings.NewReader(formatRecords(first, second, third)), 5, b.getHistoryHash(5)
	}))
}

func TestSuccessorWithoutAHashTakesNoneOnTrust(t *testing.T) {
	s := newService(t)
	b := s.createSuccessor(t, "earlier", s.signPayout("booked"))
	b.checkJournalText(`"no_refusals":true,"no_history_hash":true`)
	_, err := b.acceptExactly(AcceptOptions{LastBatch: 1, HistoryHash: strings.Repeat("0", 64)}, s.signPayout("a"))
	assert.CheckErrorText(t, err, "cannot check that of batch 1")
	b.checkPaidIDs("")
}

// The expected hash is what commit de5420b3 prints for this ledger.
func TestEarlierBatchKeepsItsHashAndTheNextIsVerifiable(t *testing.T) {
	const expected = "3138112fd11fa385e50335f941e439b2134d1f2c6d84094ea2e1ab545e4fd84e"
	b := (&testBank{newService(t), t, filepath.Join("testdata", "ledger-v1")}).copyLedger()
	b.now = startTime.Add(time.Hour)
	assert.RequireValue(b.acceptExactly(AcceptOptions{LastBatch: 5, HistoryHash: expected, HasNoUnknownReplacements: true}, b.signPayout("new")))
	if actual := b.getHistoryHash(5); actual != expected {
		t.Errorf("the hash of batch 5 is %s, expected %s", actual, expected)
	}
	createSuccessor := func(lastBatch int, payouts []receipt.Payout) error {
		var booked []byte
		for _, payout := range payouts {
			booked = append(append(booked, assert.RequireValue(payout.BuildRecord())...), '\n')
		}
		paid := assert.RequireValue(os.ReadFile(filepath.Join(b.directory, importName)))
		_, err := b.createSuccessorWith(t, Config{Paid: bytes.NewReader(paid), Booked: bytes.NewReader(booked), LastBatch: lastBatch, HistoryHash: b.getHistoryHash(lastBatch), HasChangedKeys: true})
		return err
	}
	payouts := b.listPayouts()
	assert.CheckErrorText(t, createSuccessor(5, payouts[:5]), "an earlier version")
	assert.CheckErrorText(t, createSuccessor(6, payouts[1:]), "have other payouts")
	assert.RequireNoError(t, createSuccessor(6, payouts))
}

func TestNewSolePeriodNeedsOtherListsOrAStatement(t *testing.T) {
	const period = "key-0 sole 2040-01-01T00:00:00Z 2041-01-01T00:00:00Z"
	parseUnstated := func(text string, others ...*KeyList) *KeyList {
		keys := parseKeys(text)
		keys.HasNoOtherBanks, keys.OtherLists = false, others
		return keys
	}
	s := newService(t)
	_, err := s.createSuccessorWith(t, Config{Keys: parseUnstated(period)})
	assert.CheckErrorText(t, err, "--no-other-banks")
	b := s.createBank(t, ownBank, period)
	b.checkJournalText(`"no_other_banks":true`)
	setKeys := func(keys *KeyList) error {
		return b.useLedger(func(ledger *Ledger) error { return ledger.SetKeys(keys) })
	}
	assert.RequireNoError(t, setKeys(parseUnstated(period+"\nkey-1")))
	for _, text := range []string{"key-0 sole 2040-01-01T00:00:00Z", period + "\nkey-1 sole 2040-01-01T00:00:00Z", period + "\nm-* sole 2040-01-01T00:00:00Z"} {
		assert.CheckErrorText(t, setKeys(parseUnstated(text)), "--no-other-banks")
	}
	longer := "key-0 sole 2040-01-01T00:00:00Z 2042-01-01T00:00:00Z"
	assert.CheckErrorText(t, setKeys(parseUnstated(longer, parseKeys("key-0 sole 2041-01-01T00:00:00Z"))), "both banks")
	assert.RequireNoError(t, setKeys(parseUnstated(longer, parseKeys("key-0 sole 2042-01-01T00:00:00Z"))))
	b.checkJournalText(`"other_keys":["`)
}

func TestNarrowerKeyListStopsOlderBackups(t *testing.T) {
	lines := []string{"key-0 sole 2040-01-01T00:00:00Z", "key-1 debits " + ownAccount, "key-2", "m-*"}
	replaceLine := func(index int, line string) string {
		return strings.Join(slices.Replace(slices.Clone(lines), index, index+1, line), "\n")
	}
	s := newService(t)
	for text, expectedBatch := range map[string]int{
		replaceLine(0, lines[0]+" 2041-01-01T00:00:00Z"): 1, replaceLine(1, "key-1 debits "+otherAccount): 1, replaceLine(2, ""): 1, replaceLine(3, "m-1"): 1,
		replaceLine(2, "key-{2..9} debits "+ownAccount): 0,
	} {
		b := s.createBank(t, ownBank, strings.Join(lines, "\n"))
		backup := b.copyLedger()
		assert.RequireNoError(t, b.setKeys(text))
		if result := assert.RequireValue(b.acceptExactly(AcceptOptions{})); len(result.Batches) != expectedBatch {
			t.Fatalf("the list %q gives the batches %v, expected %d", text, result.Batches, expectedBatch)
		}
		// A list that permits more is covered from the next batch on.
		signed := s.signPayout(s.now.Format(time.TimeOnly))
		b.checkOutcome(signed, accepted)
		backup.checkOutcome(signed, accepted)
		if _, err := backup.acceptExactly(AcceptOptions{LastBatch: 1, HistoryHash: b.getHistoryHash(1)}); !errors.Is(err, ErrDamaged) {
			t.Errorf("after the list %q, the backup's error is %v, expected ErrDamaged", text, err)
		}
	}
}

func TestSuccessorWithChangedKeysStopsOlderBackups(t *testing.T) {
	backup := newService(t).createBank(t, ownBank, ownKeys)
	booked, moved := backup.signPayout("booked"), backup.signPayout("moved", setKey("key-2"))
	backup.checkOutcome(booked, accepted)
	options := AcceptOptions{LastBatch: 1, HistoryHash: backup.getHistoryHash(1)}
	b := assert.RequireValue(backup.createSuccessorWith(t, Config{
		Keys: parseKeys("key-0"), HasChangedKeys: true, Booked: strings.NewReader(formatRecords(booked)), LastBatch: 1, HistoryHash: options.HistoryHash,
	}))
	for range 2 {
		if batches := assert.RequireValue(b.acceptExactly(options, moved)).Batches; len(batches) != 1 || batches[0].PayoutCount != 0 {
			t.Fatalf("batches are %+v, expected one empty batch", batches)
		}
	}
	if _, err := backup.acceptExactly(AcceptOptions{LastBatch: 2, HistoryHash: b.getHistoryHash(2)}, moved); !errors.Is(err, ErrDamaged) {
		t.Errorf("the backup's error is %v, expected ErrDamaged", err)
	}
}

func TestCheckHistoryRefusesAnOutdatedLastBatch(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, b.signPayout("first")))
	current := AcceptOptions{LastBatch: 1, HistoryHash: b.getHistoryHash(1)}
	assert.RequireValue(b.acceptExactly(current, b.signPayout("second")))
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
		assert.CheckErrorText(t, ledger.CheckHistory(AcceptOptions{}), "stated that batch 1 is booked")
		return ledger.CheckHistory(current)
	}))
}
