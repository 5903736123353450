package bank

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	ownBank, otherBank       = "BANKDEFF", "BANKGB2L"
	ownKeys                  = "key-{0..2}\n"
	ownAccount, otherAccount = "DE02120300000000202051", "DE02500105170137075030"
)

var (
	startTime = time.Date(2040, time.March, 1, 0, 0, 0, 0, time.UTC)
	payoutKey = protocoltest.DeriveKey("payout")
)

// service stands for the cluster. It has a clock that each payout advances, and gives
// each entry a checkpoint of its own.
type service struct {
	*logtest.Cluster
	now   time.Time
	voids governance.Voids
	// hidesNamespaces makes FetchNamespace fail.
	hidesNamespaces bool
	// signsNoHeads makes the answer of each party to FetchSignedHeads invalid.
	signsNoHeads bool
	// hasOldRequests means that the log began before block version 5.
	hasOldRequests bool
	// leaves holds the hashes of entries.
	leaves  [][32]byte
	entries []logclient.ChainEntry
}

func newService(t testing.TB) *service {
	return &service{Cluster: logtest.NewMemoryCluster(t), now: startTime}
}

func (s *service) signMessage(submitterID, requestID, keyID string, message []byte) *receipt.Receipt {
	s.now = s.now.Add(time.Second)
	salt := make([]byte, receipt.SaltSize)
	entry := (&receipt.RequestEntry{
		TimestampMS: uint64(s.now.UnixMilli()), PublicKey: [32]byte(protocoltest.GetPublicKey(payoutKey)), Commitment: receipt.ComputeCommitment(salt, message),
		KeyID: []byte(keyID), RequestID: []byte(requestID), SubmitterID: []byte(submitterID),
	}).Append(nil)
	// The inclusion proof of the last leaf consists of the perfect subtrees before it.
	proof := receipt.Proof{Index: uint64(len(s.leaves))}
	for end := len(s.leaves); end > 0; end &= end - 1 {
		proof.Hashes = append(proof.Hashes, receipt.HashTree(s.leaves[end&(end-1):end]))
	}
	s.leaves, s.entries = append(s.leaves, receipt.HashLeaf(entry)), append(s.entries, logclient.ChainEntry{Index: proof.Index, Data: entry})
	proof.Checkpoint = s.SignCheckpoint(proof.Index+1, receipt.HashTree(s.leaves), logtest.Quorum, s.now)
	return &receipt.Receipt{RequestID: requestID, KeyID: keyID, Message: message, Salt: salt, Signature: ed25519.Sign(payoutKey, message), Entry: entry, Proof: proof}
}

// forkLog returns a service with the same keys and entries, whose later entries s never has.
func (s *service) forkLog() *service {
	return &service{Cluster: s.Cluster, now: s.now, leaves: slices.Clone(s.leaves), entries: slices.Clone(s.entries)}
}

type payoutEdit = func(*receipt.Payout)

func buildPayout(requestID string) receipt.Payout {
	return receipt.Payout{RequestID: requestID, KeyID: "key-0", Beneficiary: "A", Account: "DE89370400440532013000", ExecutingBank: ownBank,
		Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 100}}
}

// signAs logs a payout that ownBank pays, unless edits change that.
func (s *service) signAs(submitterID, requestID string, edits ...payoutEdit) *receipt.Receipt {
	payout := buildPayout(requestID)
	for _, edit := range edits {
		edit(&payout)
	}
	var instruction, salt []byte
	if payout.Scheme != "" {
		instruction, salt = assert.RequireValue(payout.BuildInstruction()), make([]byte, receipt.SaltSize)
		payout.BlindingID, payout.InstructionHash = "00000000", receipt.HashInstruction(salt, instruction)
	}
	signed := s.signMessage(submitterID, requestID, payout.KeyID, assert.RequireValue(payout.BuildMessage()))
	signed.Instruction, signed.InstructionSalt = instruction, salt
	return signed
}

// setDebtor gives a payout version 4.
func setDebtor(debtorAccount string) payoutEdit {
	return func(p *receipt.Payout) { p.Scheme, p.DebtorName, p.DebtorAccount = "sepa", "Purlane", debtorAccount }
}

// lookUpReceipt returns signed as a party supplies it.
func lookUpReceipt(signed *receipt.Receipt) *receipt.Receipt {
	found := *signed
	found.Instruction, found.InstructionSalt, found.Replaced = nil, nil, nil
	return &found
}

func (s *service) signPayout(requestID string, edits ...payoutEdit) *receipt.Receipt {
	return s.signAs("backend", requestID, edits...)
}

func (s *service) signReplacement(requestID string, first *receipt.Receipt, edits ...payoutEdit) *receipt.Receipt {
	signed := s.signPayout(requestID, append(edits, func(p *receipt.Payout) { p.Replaces = first.RequestID })...)
	signed.Replaced = new(*first)
	signed.Replaced.Replaced = nil
	return signed
}

func setBank(name string) payoutEdit { return func(p *receipt.Payout) { p.ExecutingBank = name } }

func setKey(keyID string) payoutEdit { return func(p *receipt.Payout) { p.KeyID = keyID } }

func setPayBy(date string) payoutEdit { return func(p *receipt.Payout) { p.PayBy = date } }

func removeAccount(p *receipt.Payout) { p.Account = "" }

func (s *service) voidPayouts(submitterID string, since time.Time) {
	s.voids = mergeVoids(s.voids, governance.Voids{{SubmitterID: submitterID, SinceMS: uint64(since.UnixMilli())}})
}

func (s *service) fetchState(context.Context, *receipt.Policy, time.Time, logclient.Options) (*logclient.CurrentState, error) {
	checkpoint := &receipt.SignedCheckpoint{Checkpoint: receipt.Checkpoint{Size: uint64(len(s.leaves))}}
	return &logclient.CurrentState{Policy: s.Policy, Checkpoint: checkpoint, PartyTime: s.now, Voids: s.voids}, nil
}

func (s *service) FetchPrefix(_ context.Context, older, _ receipt.Checkpoint, _ logclient.Sources) (logclient.Prefix, error) {
	return logclient.Prefix{Root: receipt.HashTree(s.leaves[:older.Size])}, nil
}

func parseEntry(entry logclient.ChainEntry) receipt.RequestEntry {
	return assert.RequireValue(receipt.ParseRequestEntry(entry.Data))
}

func (s *service) FindRequest(_ context.Context, requestID string, _ uint64) (*logclient.ChainEntry, error) {
	for _, entry := range s.entries {
		if string(parseEntry(entry).RequestID) == requestID {
			return &entry, nil
		}
	}
	return nil, nil
}

func (s *service) FetchSignedHeads(_ context.Context, size uint64, keyIDs []string) []logclient.Answer[[]uint64] {
	if s.signsNoHeads {
		return slices.Repeat([]logclient.Answer[[]uint64]{{Err: logclient.ErrInvalid}}, protocol.PartyCount)
	}
	heads := make([]uint64, len(keyIDs))
	for _, entry := range s.entries[:size] {
		if position := slices.Index(keyIDs, string(parseEntry(entry).KeyID)); position >= 0 {
			heads[position] = entry.Index
		}
	}
	// The first two parties omit every entry.
	omitted, honest := logclient.Answer[[]uint64]{Value: make([]uint64, len(keyIDs))}, logclient.Answer[[]uint64]{Value: heads}
	return []logclient.Answer[[]uint64]{omitted, omitted, honest, honest, honest}
}

func (s *service) WalkChain(_ context.Context, chain logclient.ChainRange, visit func([]logclient.ChainEntry) error) error {
	var page []logclient.ChainEntry
	for index := chain.FirstIndex; index > chain.AfterIndex; index-- {
		if bytes.Equal(parseEntry(s.entries[index]).KeyID, parseEntry(s.entries[chain.FirstIndex]).KeyID) {
			page = append(page, s.entries[index])
		}
	}
	return visit(page)
}

func (*service) Close() {}

func (s *service) hasEarlyRequests(context.Context, receipt.Checkpoint) (bool, error) {
	return s.hasOldRequests, nil
}

// testBank opens its ledger for each operation, as the commands do.
type testBank struct {
	*service
	t         testing.TB
	directory string
}

// useLedgerWithClock is useLedger on a machine whose clock is ahead by offset.
func (b *testBank) useLedgerWithClock(offset time.Duration, use func(*Ledger) error) error {
	return b.useLedger(func(ledger *Ledger) error {
		ledger.getTime = func() time.Time { return b.now.Add(offset) }
		return use(ledger)
	})
}

// parseKeys states that there is no other bank.
func parseKeys(text string) *KeyList {
	keys := assert.RequireValue(ParseKeyList(strings.NewReader(text)))
	keys.HasNoOtherBanks = true
	return keys
}

func (s *service) createBank(t testing.TB, name, keys string, paidIDs ...string) *testBank {
	b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
	assert.RequireNoError(t, b.createLedger(name, keys, paidIDs...))
	return b
}

func (b *testBank) createLedger(name, keys string, paidIDs ...string) error {
	config := Config{Bank: name, Policy: b.Policy, Keys: parseKeys(keys), HasNoEarlierPayments: len(paidIDs) == 0, IsFirstLedger: true}
	if len(paidIDs) > 0 {
		config.Paid = strings.NewReader(strings.Join(paidIDs, "\r\n"))
	}
	return b.createFromConfig(&config)
}

func (b *testBank) createFromConfig(config *Config) error {
	_, err := createWithClock(b.directory, config, func() time.Time { return b.now })
	return err
}

func (b *testBank) useLedger(use func(*Ledger) error) error {
	ledger, err := Open(b.directory)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ledger.getTime, ledger.fetchState, ledger.index.chunkSize = func() time.Time { return b.now }, b.fetchState, 500
	ledger.openLog = func(*receipt.Policy, logclient.Options) (publicLog, error) { return b.service, nil }
	return use(ledger)
}

func formatReceipts(receipts ...*receipt.Receipt) (text []byte) {
	for _, signed := range receipts {
		text = append(signed.AppendJSON(text), '\n')
	}
	return text
}

// allBooked is a last batch that stands for the ledger's own.
const allBooked = -1

// addHistory returns options for a payment system that has the ledger's own history up to options.LastBatch.
func addHistory(ledger *Ledger, options AcceptOptions) AcceptOptions {
	if options.LastBatch == allBooked {
		options.LastBatch = ledger.GetLastBatch()
	}
	if options.HistoryHash == "" {
		options.HistoryHash = ledger.GetHistoryHash(options.LastBatch)
		options.HasNoHistoryHash = options.HistoryHash == ""
	}
	return options
}

func (b *testBank) acceptFile(lastBatch int, text []byte) (decisions []Decision, result *Result, err error) {
	err = b.useLedger(func(ledger *Ledger) (err error) {
		result, err = ledger.Accept(context.Background(), bytes.NewReader(text), addHistory(ledger, AcceptOptions{
			LastBatch: lastBatch, ReportDecision: func(decision Decision) { decisions = append(decisions, decision) },
		}))
		return err
	})
	return decisions, result, err
}

// The expected outcomes of checkOutcomes. Any other is a part of a rejection's reason.
const (
	accepted = "<accepted>"
	earlier  = "<accepted earlier>"
)

func describeOutcome(decision Decision) string {
	outcome := map[Verdict]string{Accepted: accepted, AcceptedEarlier: earlier}[decision.Verdict]
	if decision.Reason != nil {
		outcome += decision.Reason.Error()
	}
	return outcome
}

func (b *testBank) checkOutcomes(receipts []*receipt.Receipt, expected ...string) {
	b.t.Helper()
	decisions, _, err := b.acceptFile(allBooked, formatReceipts(receipts...))
	if err != nil || len(decisions) != len(expected) {
		b.t.Fatalf("decisions are %+v and the error is %v, expected %q", decisions, err, expected)
	}
	for i, decision := range decisions {
		if outcome := describeOutcome(decision); !strings.Contains(outcome, expected[i]) {
			b.t.Errorf("line %d, %q: outcome is %q, expected %q", i+1, receipts[i].RequestID, outcome, expected[i])
		}
	}
}

func (b *testBank) checkOutcome(signed *receipt.Receipt, expected string) {
	b.t.Helper()
	b.checkOutcomes([]*receipt.Receipt{signed}, expected)
}

func (b *testBank) recordReturn(requestID string) (newCount int, err error) {
	err = b.useLedger(func(ledger *Ledger) (err error) {
		newCount, err = ledger.RecordReturns(requestID)
		return err
	})
	return newCount, err
}

// returnWithOptions returns the log size of the return.
func (b *testBank) returnWithOptions(clockOffset time.Duration, options ReturnOptions, requestIDs ...string) (logSize uint64, err error) {
	err = b.useLedgerWithClock(clockOffset, func(ledger *Ledger) error {
		_, err := ledger.RecordReturnsWithOptions(context.Background(), options, requestIDs...)
		logSize = ledger.GetReturnLogSize(requestIDs[0])
		return err
	})
	return logSize, err
}

func (b *testBank) recordRefusals(lastBatch int, receipts ...*receipt.Receipt) (batches []Batch, err error) {
	err = b.useLedger(func(ledger *Ledger) (err error) {
		_, batches, err = ledger.RecordRefusals(context.Background(), bytes.NewReader(formatReceipts(receipts...)), addHistory(ledger, AcceptOptions{LastBatch: lastBatch}))
		return err
	})
	return batches, err
}

func (b *testBank) setKeys(text string) error {
	return b.useLedger(func(ledger *Ledger) error { return ledger.SetKeys(parseKeys(text)) })
}

// listPayouts reads every batch file that a payment system would see.
func (b *testBank) listPayouts() (payouts []receipt.Payout) {
	paths := assert.RequireValue(filepath.Glob(filepath.Join(b.directory, "batches", "*.jsonl")))
	slices.SortFunc(paths, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	for _, path := range paths {
		for line := range bytes.Lines(assert.RequireValue(os.ReadFile(path))) {
			payouts = append(payouts, assert.RequireValue(receipt.ParseRecord(bytes.TrimSuffix(line, []byte("\n")))))
		}
	}
	return payouts
}

func (b *testBank) listPaidIDs() string {
	var ids []string
	for _, payout := range b.listPayouts() {
		ids = append(ids, payout.RequestID)
	}
	return strings.Join(ids, " ")
}

func (b *testBank) checkPaidIDs(expected string) {
	b.t.Helper()
	if ids := b.listPaidIDs(); ids != expected {
		b.t.Fatalf("the batches have %q, expected %q", ids, expected)
	}
}

func (b *testBank) getHistoryHash(number int) (historyHash string) {
	assert.RequireNoError(b.t, b.useLedger(func(ledger *Ledger) error {
		historyHash = ledger.GetHistoryHash(number)
		return nil
	}))
	return historyHash
}
