package bank

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var modelSeedCount = flag.Int("model-seeds", 8, "number of histories that TestModel checks")

const movingKey = "key-0"

// obligation is one payment that the platform owes. Its payouts have its number as reference.
type obligation struct {
	reference string
	// first is the first payout of its current family, and bank is that payout's bank.
	first *receipt.Receipt
	bank  int
	// heldID is the payout whose money the payee holds, or empty.
	heldID string
}

// model runs two real ledgers against a platform that follows the decision table for
// reissuing, and a thief. It checks the money, not the ledger's rules.
type model struct {
	*service
	t      *testing.T
	random *rand.Rand
	banks  [2]*testBank
	names  [2]string
	// keyLists holds each bank's closed sole periods. soleBank has had movingKey since soleFrom.
	keyLists [2]string
	soleBank int
	soleFrom time.Time

	obligations []*obligation
	// receipts holds every receipt that exists. Anyone may present any to either bank.
	receipts []*receipt.Receipt
	// ownerByID is nil for a thief's payout.
	ownerByID map[string]*obligation
	// bookedCounts is the number of payouts that each payment system has taken.
	bookedCounts [2]int
	isBooked     map[string]bool
	// isVoid holds the payouts that a void has covered so far.
	isVoid      map[string]bool
	submitterID string
	stolenSince time.Time
	counts      map[string]int
}

func (m *model) getNextID() string { return fmt.Sprint("p", len(m.receipts)) }

func (m *model) writeKeyLists() {
	for i, b := range m.banks {
		text := ownKeys + m.keyLists[i]
		if i == m.soleBank {
			text += movingKey + " sole " + m.soleFrom.Format(time.RFC3339)
		}
		assert.RequireNoError(m.t, b.setKeys(text))
	}
}

func (m *model) moveKey() {
	m.now = m.now.Add(time.Second)
	m.keyLists[m.soleBank] += fmt.Sprintf("%s sole %s %s\n", movingKey, m.soleFrom.Format(time.RFC3339), m.now.Format(time.RFC3339))
	m.soleBank, m.soleFrom = 1-m.soleBank, m.now
	m.writeKeyLists()
}

// signPayout logs a payout of owner, or of the thief if that is nil.
func (m *model) signPayout(owner *obligation, first *receipt.Receipt, edits ...payoutEdit) *receipt.Receipt {
	signed := m.signAs(m.submitterID, m.getNextID(), append(edits, func(p *receipt.Payout) {
		if owner != nil {
			p.Reference = owner.reference
		}
		if first != nil {
			p.Replaces, p.KeyID = first.RequestID, first.KeyID
		}
	})...)
	if first != nil {
		signed.Replaced = new(*first)
		signed.Replaced.Replaced = nil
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

func (m *model) drawReceipt() *receipt.Receipt { return m.receipts[m.random.IntN(len(m.receipts))] }

func (m *model) issuePayout() {
	owner := &obligation{reference: fmt.Sprint(len(m.obligations)), bank: m.random.IntN(2)}
	edits := []payoutEdit{setBank(m.names[owner.bank]), setKey([]string{movingKey, "key-1"}[m.random.IntN(2)]), m.drawPayBy()}
	if m.random.IntN(2) == 0 {
		owner.bank, edits = m.soleBank, append(edits, setBank(""), setKey(movingKey))
	}
	owner.first = m.signPayout(owner, nil, edits...)
	m.obligations = append(m.obligations, owner)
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

// presentReceipts gives a file to a bank, whose payment system then books the new batch.
func (m *model) presentReceipts(bank int, receipts ...*receipt.Receipt) []Decision {
	decisions, _, err := m.banks[bank].acceptFile(0, formatReceipts(receipts...))
	assert.RequireNoError(m.t, err)
	payouts := m.banks[bank].listPayouts()
	for _, payout := range payouts[m.bookedCounts[bank]:] {
		id, owner := payout.RequestID, m.ownerByID[payout.RequestID]
		switch {
		case m.isBooked[id]:
			m.t.Fatalf("%s is in two batches", id)
		case m.isVoid[id] || payout.CheckDate(m.now) != nil:
			m.t.Fatalf("%s is paid although it is void or expired", id)
		case owner == nil:
			m.counts["payments to the thief before the void"]++
		case owner.heldID != "":
			m.t.Fatalf("obligation %s is paid by %s and by %s", owner.reference, owner.heldID, id)
		case owner.bank != bank:
			m.t.Fatalf("%s is paid by bank %d, expected bank %d", id, bank, owner.bank)
		default:
			owner.heldID = id
			m.counts[fmt.Sprint("payments with replaces: ", payout.Replaces != "")]++
		}
		m.isBooked[id] = true
	}
	m.bookedCounts[bank] = len(payouts)
	return decisions
}

func (m *model) presentRandomFile() {
	receipts := make([]*receipt.Receipt, 1+m.random.IntN(8))
	for i := range receipts {
		receipts[i] = m.drawReceipt()
	}
	m.presentReceipts(m.random.IntN(2), receipts...)
}

// returnPayout returns any booked payout, also a thief's and one that is already returned.
func (m *model) returnPayout() {
	b := m.banks[m.random.IntN(2)]
	if payouts := b.listPayouts(); len(payouts) > 0 {
		id := payouts[m.random.IntN(len(payouts))].RequestID
		m.counts["returns"] += assert.RequireValue(b.recordReturn(id))
		if owner := m.ownerByID[id]; owner != nil && owner.heldID == id {
			owner.heldID = ""
		}
	}
}

// settleObligation follows the decision table, without knowing whether the payout was paid.
func (m *model) settleObligation(owner *obligation) {
	decision := m.presentReceipts(owner.bank, m.signPayout(owner, owner.first, setBank(m.names[owner.bank])))[0]
	if decision.Verdict == Accepted {
		return
	}
	var memberID string
	if _, err := fmt.Sscanf(decision.Reason.Error(), "payout %q of the same family", &memberID); err != nil {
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
		[]func(){m.moveKey, m.voidStolenSubmitter, passDay, settleRandom},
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
				soleFrom: startTime, submitterID: "backend", ownerByID: map[string]*obligation{}, isBooked: map[string]bool{}, isVoid: map[string]bool{}, counts: counts,
			}
			for i, name := range m.names {
				m.banks[i] = m.createBank(t, name, ownKeys)
			}
			m.runHistory()
		})
	}
	t.Log(counts)
	if len(counts) != 5 || counts["returns"] == 0 {
		t.Errorf("counts are %v, expected each of 5 kinds of event", counts)
	}
}
