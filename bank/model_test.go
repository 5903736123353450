package bank

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var modelSeedCount = flag.Int("model-seeds", 8, "number of histories that TestModel checks")

const (
	movingKey = "key-0"
	modelKeys = "key-{0..2} debits " + ownAccount + "\n"
)

// obligation is one payment that the platform owes. Its payouts have its number as reference.
type obligation struct {
	reference string
	// first is the first payout of its current family, and bank is that payout's bank.
	first *receipt.Receipt
	bank  int
	// heldID is the payout whose money the payee holds, or empty.
	heldID string
}

// model runs two real ledgers against a platform that follows the reissue rules for
// reissuing, and a thief. The banks have imports and wrong clocks, and lose their ledgers. It checks the money, not the ledger's rules.
type model struct {
	*service
	t      *testing.T
	random *rand.Rand
	banks  [2]*modelBank
	names  [2]string
	// keyLists holds each bank's further keys and closed sole periods. soleBank has had movingKey since soleFrom.
	keyLists [2]string
	soleBank int
	soleFrom time.Time

	obligations []*obligation
	// receipts holds every receipt that exists. Anyone may present any to either bank.
	receipts []*receipt.Receipt
	// ownerByID is nil for a thief's payout.
	ownerByID map[string]*obligation
	// bookedIDs holds the payouts that each bank has paid.
	bookedIDs [2][]string
	isBooked  map[string]bool
	// isStopped holds the payouts that were returned before their booking.
	isStopped map[string]bool
	// isVoid holds the payouts that a void has covered so far.
	isVoid      map[string]bool
	submitterID string
	stolenSince time.Time
	counts      map[string]int
}

func (m *model) getNextID() string { return fmt.Sprint("p", len(m.receipts)) }

func (m *model) writeKeyLists() {
	for i, b := range m.banks {
		text := modelKeys + m.keyLists[i]
		if i == m.soleBank {
			text += movingKey + " sole " + m.soleFrom.Format(time.RFC3339)
		}
		b.keysText = text
		assert.RequireNoError(m.t, b.setKeys(text))
	}
	assert.RequireNoError(m.t, parseKeys(m.banks[0].keysText).CheckDisjoint(parseKeys(m.banks[1].keysText)))
}

func (m *model) moveKey() {
	m.now = m.now.Add(time.Second)
	m.keyLists[m.soleBank] += fmt.Sprintf("%s sole %s %s\n", movingKey, m.soleFrom.Format(time.RFC3339), m.now.Format(time.RFC3339))
	m.soleBank, m.soleFrom = 1-m.soleBank, m.now
	m.writeKeyLists()
}

// signPayout logs a payout of owner, or of the thief if that is nil. Half of those that name a bank
// have version 4, and the thief sometimes debits an account that is not the key's.
func (m *model) signPayout(owner *obligation, first *receipt.Receipt, edits ...payoutEdit) *receipt.Receipt {
	signed := m.signAs(m.submitterID, m.getNextID(), append(edits, func(p *receipt.Payout) {
		if owner != nil {
			p.Reference = owner.reference
		}
		if first != nil {
			p.Replaces, p.KeyID = first.RequestID, first.KeyID
		}
		if p.ExecutingBank != "" && m.random.IntN(2) == 0 {
			setDebtor(ownAccount)(p)
			if owner == nil && m.random.IntN(2) == 0 {
				p.DebtorAccount = otherAccount
			}
		}
	})...)
	if first != nil {
		signed.Replaced = lookUpReceipt(first)
	}
	m.receipts, m.ownerByID[signed.RequestID] = append(m.receipts, signed), owner
	return signed
}

func (m *model) drawPayBy() payoutEdit {
	return setPayBy([]string{"", m.now.Format(time.DateOnly)}[m.random.IntN(2)])
}

func (m *model) drawBankName() payoutEdit {
	return setBank([]string{"", m.names[0], m.names[1]}[m.random.IntN(3)])
}

// drawReceipt sometimes has only what a lookup returns, as after a lost receipt.
func (m *model) drawReceipt() *receipt.Receipt {
	signed := m.receipts[m.random.IntN(len(m.receipts))]
	if signed.Instruction == nil || m.random.IntN(3) > 0 {
		return signed
	}
	found := lookUpReceipt(signed)
	found.Replaced = signed.Replaced
	return found
}

func (m *model) addObligation(bank int) *obligation {
	owner := &obligation{reference: fmt.Sprint(len(m.obligations)), bank: bank}
	m.obligations = append(m.obligations, owner)
	return owner
}

func (m *model) issuePayout() {
	owner := m.addObligation(m.random.IntN(2))
	edits := []payoutEdit{setBank(m.names[owner.bank]), setKey([]string{movingKey, "key-1"}[m.random.IntN(2)]), m.drawPayBy()}
	if m.random.IntN(2) == 0 {
		owner.bank, edits = m.soleBank, append(edits, setBank(""), setKey(movingKey))
	}
	owner.first = m.signPayout(owner, nil, edits...)
}

// reissuePayout replaces any payout, paid or not, and sometimes names the wrong bank.
func (m *model) reissuePayout() {
	owner := m.obligations[m.random.IntN(len(m.obligations))]
	m.signPayout(owner, owner.first, m.drawBankName(), m.drawPayBy())
}

// stealPayout signs with the platform's submitter key: a new payout, or a replacement of any.
func (m *model) stealPayout() {
	if m.stolenSince.IsZero() {
		m.stolenSince = m.now
	}
	m.signPayout(nil, []*receipt.Receipt{nil, m.drawReceipt()}[m.random.IntN(2)], m.drawBankName())
}

// stealFamily has the thief's replacement paid before the platform's own payout arrives.
func (m *model) stealFamily() {
	m.stealPayout()
	m.issuePayout()
	owner := m.obligations[len(m.obligations)-1]
	m.presentReceipts(owner.bank, m.signPayout(nil, owner.first, setBank("")))
	m.settleObligation(owner)
}

func (m *model) voidStolenSubmitter() {
	if m.stolenSince.IsZero() {
		return
	}
	m.voidPayouts(m.submitterID, m.stolenSince)
	for _, signed := range m.receipts {
		m.isVoid[signed.RequestID] = m.voids.FindVoid(new(assert.RequireValue(receipt.ParseRequestEntry(signed.Entry)))) != nil
	}
	m.submitterID, m.stolenSince = m.submitterID+"x", time.Time{}
}

// bookPayout fails if the payment is not due.
func (m *model) bookPayout(bank int, payout *receipt.Payout) {
	id, owner := payout.RequestID, m.ownerByID[payout.RequestID]
	switch {
	case m.isBooked[id]:
		m.t.Fatalf("%s is paid twice", id)
	case m.isVoid[id] || m.isStopped[id] || payout.CheckDate(m.now) != nil:
		m.t.Fatalf("%s is paid although it is void, stopped or expired", id)
	case payout.Account == "" || payout.Scheme != "" && payout.DebtorAccount != ownAccount:
		m.t.Fatalf("%s is paid to %q from %q, expected an instruction with the key's account", id, payout.Account, payout.DebtorAccount)
	case owner == nil:
		m.counts["payments to the thief before the void"]++
	case owner.heldID != "":
		m.t.Fatalf("obligation %s is paid by %s and by %s", owner.reference, owner.heldID, id)
	case owner.bank != bank:
		m.t.Fatalf("%s is paid by bank %d, expected bank %d", id, bank, owner.bank)
	default:
		owner.heldID = id
		m.counts[fmt.Sprint("payments with replaces: ", payout.Replaces != "", ", with a scheme: ", payout.Scheme != "")]++
	}
	m.isBooked[id], m.bookedIDs[bank] = true, append(m.bookedIDs[bank], id)
}

// createModelBank imports one paid payout by its ID, one by a changed ID, and a replacement each by its message and by its ID.
func (m *model) createModelBank(bank int) *modelBank {
	b := &modelBank{
		testBank: &testBank{m.service, m.t, filepath.Join(m.t.TempDir(), "ledger")}, name: m.names[bank], keysText: modelKeys, returnSizes: map[string]uint64{},
		bookPayout: func(payout receipt.Payout) { m.bookPayout(bank, &payout) }, isSuccessorByDirectory: map[string]bool{},
	}
	for kind := range 4 {
		owner := m.addObligation(bank)
		owner.first = m.signPayout(owner, nil, setBank(b.name))
		paid, line := owner.first, []string{owner.first.RequestID, strings.ToUpper(owner.first.RequestID), "", ""}[kind]
		if line == "" {
			paid = m.signPayout(owner, owner.first, setBank(b.name))
			line = []string{string(paid.Message), paid.RequestID}[kind-2]
		}
		b.paidLines = append(b.paidLines, line)
		if line != string(paid.Message) {
			b.bareIDReceipts = append(b.bareIDReceipts, paid)
		}
		b.bookPayout(assert.RequireValue(receipt.ParseRecord(paid.BuildRecord())))
	}
	b.variantID, b.bareReplacement = b.bareIDReceipts[1].RequestID, b.bareIDReceipts[2]
	b.createFirstOrSuccessor()
	b.takeBackup()
	return b
}

func (m *model) drawClockOffset() time.Duration {
	return []time.Duration{0, -4 * time.Second, -time.Hour, 4 * time.Second, 48 * time.Hour}[m.random.IntN(5)]
}

// loseLedger recovers from one of the last backups, or from none.
func (m *model) loseLedger(bank int) {
	b := m.banks[bank]
	var backup *testBank
	if age := m.random.IntN(4); age < min(3, len(b.backups)) {
		backup = b.backups[len(b.backups)-1-age]
	}
	m.counts[fmt.Sprint("recoveries with a successor: ", b.recoverLedger(backup, m.drawClockOffset()))]++
}

// presentReceipts gives a file to a bank, whose payment system then books the new batch. The
// ledger is sometimes lost in between.
func (m *model) presentReceipts(bank int, receipts ...*receipt.Receipt) []Decision {
	b := m.banks[bank]
	decisions, batches, err := b.runAccept(0, receipts...)
	assert.RequireNoError(m.t, err)
	if len(batches) > 0 && m.random.IntN(4) > 0 {
		b.takeBackup()
	}
	if m.random.IntN(20) == 0 {
		m.loseLedger(bank)
		return m.presentReceipts(bank, receipts...)
	}
	b.bookBatches(batches)
	return decisions
}

// presentWithWrongClock may fail only on a clock that is too slow.
func (m *model) presentWithWrongClock() {
	b, offset := m.banks[m.random.IntN(2)], m.drawClockOffset()
	// A tolerated clock may pay in the first seconds after pay_by.
	m.now = m.now.Add(logclient.ClockTolerance)
	_, batches, err := b.runAccept(offset, m.drawReceipt(), m.drawReceipt())
	if (err != nil) != (offset < -logclient.ClockTolerance) {
		m.t.Fatalf("error is %v with a clock offset of %s", err, offset)
	}
	b.bookBatches(batches)
}

// misdirectPayout follows the reissue rule for a wrong bank or key. The wrong key is listed later.
func (m *model) misdirectPayout() {
	owner := m.addObligation(m.random.IntN(2))
	wrongKey := "wrong-" + owner.reference
	misdirected := m.signPayout(owner, nil, setBank(m.names[m.random.IntN(2)]), setKey(wrongKey))
	for i, b := range m.banks {
		b.refusePayouts(lookUpReceipt(misdirected))
		b.refused, m.keyLists[i] = append(b.refused, misdirected), m.keyLists[i]+wrongKey+" debits "+ownAccount+"\n"
	}
	m.counts["refusals"]++
	owner.first = m.signPayout(owner, nil, setBank(m.names[owner.bank]))
	m.writeKeyLists()
}

func (m *model) presentRandomFile() {
	receipts := make([]*receipt.Receipt, 1+m.random.IntN(8))
	for i := range receipts {
		receipts[i] = m.drawReceipt()
	}
	m.presentReceipts(m.random.IntN(2), receipts...)
}

// returnPayout returns any paid payout, also a thief's and one that is already returned. A
// replacement that the platform signs at once must be paid, even if the ledger is lost first.
func (m *model) returnPayout() {
	bank := m.random.IntN(2)
	b, id := m.banks[bank], m.bookedIDs[bank][m.random.IntN(len(m.bookedIDs[bank]))]
	logSize := assert.RequireValue(b.returnWithOptions(m.drawClockOffset(), ReturnOptions{}, id))
	if _, isReturned := b.returnSizes[id]; !isReturned {
		b.returnSizes[id] = logSize
		m.counts["returns"]++
	}
	owner := m.ownerByID[id]
	if owner == nil || owner.heldID != id {
		return
	}
	owner.heldID = ""
	if m.random.IntN(3) > 0 {
		return
	}
	replacement := m.signPayout(owner, owner.first, setBank([]string{"", b.name}[m.random.IntN(2)]))
	m.loseLedger(bank)
	if decisions := m.presentReceipts(bank, replacement); owner.heldID != replacement.RequestID {
		m.t.Fatalf("the replacement of the returned payout %s is not paid: %+v", id, decisions)
	}
}

// stopPayout returns a payout whose batch is unbooked, and loses the ledger. Only the replacement may be paid.
func (m *model) stopPayout() {
	owner := m.addObligation(m.random.IntN(2))
	b := m.banks[owner.bank]
	owner.first = m.signPayout(owner, nil, setBank(b.name))
	stoppedID := owner.first.RequestID
	_, _, err := b.runAccept(0, owner.first)
	assert.RequireNoError(m.t, err)
	if m.random.IntN(2) == 0 {
		b.takeBackup()
	}
	b.returnSizes[stoppedID] = assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, stoppedID))
	b.historyHash += b.formatReturnMarks(stoppedID)
	m.isStopped[stoppedID] = true
	replacement := m.signPayout(owner, owner.first, setBank(b.name))
	m.loseLedger(owner.bank)
	if decisions := m.presentReceipts(owner.bank, owner.first, replacement); owner.heldID != replacement.RequestID {
		m.t.Fatalf("the replacement of the stopped payout %s is not paid: %+v", stoppedID, decisions)
	}
}

// settleObligation follows the reissue rules, without knowing whether the payout was paid.
func (m *model) settleObligation(owner *obligation) {
	countRecoveries := func() int {
		return m.counts["recoveries with a successor: true"] + m.counts["recoveries with a successor: false"]
	}
	recoveryCount := countRecoveries()
	decision := m.presentReceipts(owner.bank, m.signPayout(owner, owner.first, setBank([]string{"", m.names[owner.bank]}[m.random.IntN(2)])))[0]
	if decision.Verdict == AcceptedEarlier && countRecoveries() == recoveryCount {
		m.t.Fatalf("a new replacement for obligation %s is AcceptedEarlier without a recovery", owner.reference)
	}
	if decision.Verdict != Rejected {
		return
	}
	var memberID string
	_, err := fmt.Sscanf(decision.Reason.Error(), "payout %q of the same family", &memberID)
	// Only a successor may report the match of variantID as uncertain.
	if b := m.banks[owner.bank]; b.isSuccessorByDirectory[b.directory] && strings.HasPrefix(decision.Reason.Error(), fmt.Sprintf("request_id %q is a variant", b.variantID)) {
		memberID, err = b.variantID, nil
	}
	if err != nil {
		m.t.Fatalf("the replacement for obligation %s is rejected without a paid member: %v", owner.reference, decision.Reason)
	}
	if m.ownerByID[memberID] == nil {
		m.counts["fresh IDs"]++
		owner.first = m.signPayout(owner, nil, setBank(m.names[owner.bank]))
		m.presentReceipts(owner.bank, owner.first)
	}
}

func (m *model) runHistory() {
	m.writeKeyLists()
	m.issuePayout()
	passDay := func() { m.now = m.now.AddDate(0, 0, 1) }
	settleRandom := func() { m.settleObligation(m.obligations[m.random.IntN(len(m.obligations))]) }
	actions := slices.Concat(
		slices.Repeat([]func(){m.presentRandomFile}, 6), slices.Repeat([]func(){m.issuePayout, m.reissuePayout, m.stealPayout, m.returnPayout}, 3),
		[]func(){m.moveKey, m.voidStolenSubmitter, passDay, settleRandom, m.presentWithWrongClock, m.misdirectPayout, m.stealFamily, m.stopPayout, func() { m.loseLedger(m.random.IntN(2)) }},
	)
	for range 100 {
		actions[m.random.IntN(len(actions))]()
	}
	m.voidStolenSubmitter()
	for _, owner := range m.obligations {
		m.settleObligation(owner)
		if owner.heldID == "" {
			m.t.Fatalf("obligation %s is never paid", owner.reference)
		}
	}
	for bank := range m.banks {
		m.presentReceipts(bank, m.receipts...)
	}
}

func TestModel(t *testing.T) {
	shared, counts := newService(t), map[string]int{}
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{
				service: &service{Cluster: shared.Cluster, now: startTime}, t: t, random: rand.New(rand.NewPCG(seed, 0)), names: [2]string{ownBank, otherBank},
				soleFrom: startTime, submitterID: "backend", ownerByID: map[string]*obligation{}, isBooked: map[string]bool{}, isStopped: map[string]bool{},
				isVoid: map[string]bool{}, counts: counts,
			}
			for bank := range m.banks {
				m.banks[bank] = m.createModelBank(bank)
			}
			m.runHistory()
		})
	}
	t.Log(counts)
	if len(counts) != 10 {
		t.Errorf("counts are %v, expected each of 10 kinds of event", counts)
	}
}
