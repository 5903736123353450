package bank

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestRules(t *testing.T) {
	shared := newService(t)
	for name, test := range map[string]func(*testing.T, *testBank){
		"PayoutIsPaidOnce":                      testPayoutIsPaidOnce,
		"AcceptedEarlierPrecedesEveryRejection": testAcceptedEarlierPrecedesEveryRejection,
		"PayoutMustBeThisBanks":                 testPayoutMustBeThisBanks,
		"PayoutMustBeExecutable":                testPayoutMustBeExecutable,
		"VoidStartsAtItsTime":                   testVoidStartsAtItsTime,
		"FamilyIsPaidOnce":                      testFamilyIsPaidOnce,
		"ReplacementNeedsThisBanksFirstPayout":  testReplacementNeedsThisBanksFirstPayout,
		"ReturnPermitsOneLaterReplacement":      testReturnPermitsOneLaterReplacement,
		"ImportedPayoutCountsForItsWholeFamily": testImportedPayoutCountsForItsWholeFamily,
		"ClockDoesNotPlaceReturn":               testClockDoesNotPlaceReturn,
		"RejectionNamesMemberOfSameRun":         testRejectionNamesMemberOfSameRun,
		"ReplacementStaysWithFirstPayoutsBank":  testReplacementStaysWithFirstPayoutsBank,
		"RefusedFamilyIsNeverPaid":              testRefusedFamilyIsNeverPaid,
	} {
		t.Run(name, func(t *testing.T) {
			s := &service{Cluster: shared.Cluster, now: startTime}
			test(t, s.createBank(t, ownBank, ownKeys, "imported"))
		})
	}
}

func testPayoutIsPaidOnce(_ *testing.T, b *testBank) {
	first, second := b.signPayout("a"), b.signPayout("b")
	otherReceipt := *first
	otherReceipt.Proof.Checkpoint = b.SignCheckpoint(1, receipt.HashLeaf(first.Entry), protocol.AllParties, b.now)
	b.checkOutcomes([]*receipt.Receipt{first, first, &otherReceipt}, accepted, earlier, earlier)
	b.checkOutcomes([]*receipt.Receipt{&otherReceipt, second, b.signPayout("A"), b.signPayout("imported")}, earlier, accepted, accepted, earlier)
	b.checkPaidIDs("a b A")
}

func testAcceptedEarlierPrecedesEveryRejection(t *testing.T, b *testBank) {
	expiring := b.signPayout("a", setPayBy("2040-03-01"))
	replacement := b.signReplacement("r", b.signPayout("unpaid"))
	withoutEvidence, withAlteredEvidence := *replacement, *replacement
	withoutEvidence.Replaced, withAlteredEvidence.Replaced = nil, expiring
	b.checkOutcomes([]*receipt.Receipt{&withAlteredEvidence, expiring, replacement, &withoutEvidence}, "field replaced has", accepted, accepted, earlier)
	b.now = b.now.AddDate(0, 0, 1)
	b.voidPayouts("backend", startTime)
	assert.RequireNoError(t, b.setKeys("key-9"))
	assert.RequireValue(b.recordReturn("a"))
	b.checkOutcomes([]*receipt.Receipt{expiring, &withoutEvidence, &withAlteredEvidence}, earlier, earlier, earlier)
	b.checkPaidIDs("a r")
}

func testPayoutMustBeThisBanks(t *testing.T, b *testBank) {
	formatTime := func(second int) string {
		return startTime.Add(time.Duration(second) * time.Second).Format(time.RFC3339)
	}
	assert.RequireNoError(t, b.setKeys(fmt.Sprintf("\ufeff# comment\r\nkey-0 sole %s %s\nkey-0 sole %s\nkey-1", formatTime(2), formatTime(4), formatTime(5))))
	var receipts []*receipt.Receipt
	for second := 1; second <= 5; second++ {
		receipts = append(receipts, b.signPayout(fmt.Sprint(second), setBank("")))
	}
	b.checkOutcomes(receipts, "sole one", accepted, accepted, "sole one", accepted)
	b.checkOutcomes([]*receipt.Receipt{
		b.signPayout("a", setBank(otherBank)), b.signPayout("b", setKey("key-2")), b.signPayout("c", setKey("key-1"), setBank("")), b.signPayout("d", setKey("key-1"), setBank("bankdeffXXX")),
	}, "executing_bank is", "not in this bank's key list", "sole one", accepted)
}

func testPayoutMustBeExecutable(t *testing.T, b *testBank) {
	altered := b.signPayout("altered")
	altered.Signature[0] ^= 1
	b.checkOutcomes([]*receipt.Receipt{
		b.signPayout("a", removeAccount),
		b.signPayout("b", func(p *receipt.Payout) { p.Amount.Currency = receipt.Currency{'E', 'U', 'T'} }),
		b.signPayout("c", func(p *receipt.Payout) { p.Reference = "Good \u202eDTL" }),
		b.signPayout("d", setPayBy("2040-02-29")),
		b.signPayout("e", setPayBy("2040-03-01")),
		b.signMessage("backend", "f", "key-0", []byte("opaque")),
		altered,
	}, "no account", "EUT is not a current", "bidirectional", "has passed", accepted, "not a payout", "signature is not valid")

	entry := (&receipt.CancellationEntry{KeyID: []byte("key-0"), RequestID: []byte("g"), SubmitterID: []byte("s")}).Append(nil)
	cancellation := receipt.Cancellation{RequestID: "g", Entry: entry, Proof: receipt.Proof{Checkpoint: b.SignCheckpoint(1, receipt.HashLeaf(entry), protocol.AllParties, b.now)}}
	_, result, err := b.acceptFile(1, append(cancellation.AppendJSON(nil), "\n\n{truncated"...))
	if err != nil || result.RejectedCount != 2 || len(result.Batches) != 0 {
		t.Fatalf("result is %+v and the error is %v, expected 2 rejections and no batch", result, err)
	}
}

func TestCorrectAccountThatLooksDamagedCanBePaid(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	signTo := func(requestID, account string) *receipt.Receipt {
		return b.signPayout(requestID, func(p *receipt.Payout) { p.Account = account })
	}
	lines := []*receipt.Receipt{signTo("a", "SE1234567"), signTo("b", "SE7654321"), b.signPayout("c", removeAccount)}
	b.checkOutcomes(lines, "--accept-account", "--accept-account", "no account")
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.Accept(t.Context(), bytes.NewReader(formatReceipts(lines...)), AcceptOptions{CorrectAccounts: []string{"SE1234567", ""}})
		return err
	}))
	b.checkPaidIDs("a")
}

func testVoidStartsAtItsTime(_ *testing.T, b *testBank) {
	receipts := []*receipt.Receipt{b.signPayout("a"), b.signPayout("b"), b.signPayout("c"), b.signAs("successor", "d")}
	b.voidPayouts("backend", startTime.Add(3*time.Second))
	b.checkOutcomes(receipts[2:], "is void", accepted)
	b.voidPayouts("backend", startTime.Add(2*time.Second))
	b.checkOutcomes(receipts[:2], accepted, "is void")
	b.voids = nil
	b.checkOutcome(receipts[1], "is void")
}

func testFamilyIsPaidOnce(_ *testing.T, b *testBank) {
	// Each order of a first payout (0) and two replacements, in one file and in three.
	for _, order := range []string{"012", "102", "120"} {
		for _, fileSize := range []int{1, 3} {
			prefix := fmt.Sprint(order, "/", fileSize, "/")
			first := b.signPayout(prefix + "0")
			members := []*receipt.Receipt{first, b.signReplacement(prefix+"1", first), b.signReplacement(prefix+"2", first)}
			receipts := []*receipt.Receipt{members[order[0]-'0'], members[order[1]-'0'], members[order[2]-'0']}
			rejection := fmt.Sprintf("payout %q of the same family is accepted in batch", receipts[0].RequestID)
			expected := []string{accepted, rejection, rejection}
			for start := 0; start < len(receipts); start += fileSize {
				b.checkOutcomes(receipts[start:start+fileSize], expected[start:start+fileSize]...)
			}
		}
	}
}

func testReplacementNeedsThisBanksFirstPayout(_ *testing.T, b *testBank) {
	first := b.signAs("thief", "first", removeAccount, setPayBy("2000-01-01"))
	b.voidPayouts("thief", startTime)
	withoutEvidence := b.signReplacement("a", first)
	withoutEvidence.Replaced = nil
	b.checkOutcomes([]*receipt.Receipt{
		withoutEvidence,
		b.signReplacement("b", first, setKey("key-1")),
		b.signReplacement("c", first, setBank(otherBank)),
		b.signReplacement("d", withoutEvidence),
		b.signReplacement("e", b.signPayout("other", setBank(otherBank))),
		b.signReplacement("f", b.signPayout("unnamed", setBank(""))),
		b.signReplacement("g", b.signMessage("backend", "opaque", "key-0", []byte("text"))),
		b.signReplacement("h", first),
	}, "lacks the field replaced", `the first payout has "key-0"`, "executing_bank is", "itself a replacement", "not this bank's", "not this bank's", "not a payout", accepted)
	b.checkOutcome(first, `are void; also, payout "h" of the same family`)
}

func testReturnPermitsOneLaterReplacement(t *testing.T, b *testBank) {
	first := b.signPayout("first")
	early := b.signReplacement("early", first)
	_, err := b.recordReturn("first")
	assert.CheckErrorText(t, err, "has not accepted")
	b.checkOutcomes([]*receipt.Receipt{first, early}, accepted, "no recorded return")
	assert.RequireValue(b.recordReturn("first"))
	second, third := b.signReplacement("second", first), b.signReplacement("third", first)
	// A repeated return neither moves its time nor permits a further replacement.
	if newCount := assert.RequireValue(b.recordReturn("first")); newCount != 0 {
		t.Errorf("the repeated return recorded %d returns", newCount)
	}
	b.checkOutcomes([]*receipt.Receipt{first, early, second, third}, earlier, "logged after that", accepted, `payout "second"`)
	assert.RequireValue(b.recordReturn("first"))
	b.checkOutcome(b.signReplacement("fourth", first), `payout "second"`)
	assert.RequireValue(b.recordReturn("second"))
	b.checkOutcomes([]*receipt.Receipt{third, b.signReplacement("fifth", first)}, "logged after that", accepted)
	b.checkOutcome(b.signReplacement("sixth", first), `payout "fifth"`)
	b.checkPaidIDs("first second fifth")
}

func testImportedPayoutCountsForItsWholeFamily(_ *testing.T, b *testBank) {
	first := b.signPayout("imported")
	b.checkOutcome(b.signReplacement("a", first), "paid before this ledger began")
	assert.RequireValue(b.recordReturn("imported"))
	b.checkOutcome(b.signReplacement("b", first), accepted)
}

func testClockDoesNotPlaceReturn(_ *testing.T, b *testBank) {
	for _, offset := range []time.Duration{-time.Hour, -4 * time.Second, 4 * time.Second, 365 * 24 * time.Hour} {
		first := b.signPayout(offset.String())
		paid, early := b.signReplacement(first.RequestID+"-a", first), b.signReplacement(first.RequestID+"-b", first)
		b.checkOutcome(paid, accepted)
		assert.RequireValue(b.returnWithOptions(offset, ReturnOptions{}, paid.RequestID))
		b.checkOutcomes([]*receipt.Receipt{first, early, b.signReplacement(first.RequestID+"-c", first)}, "before the return", "before the return", accepted)
	}
}

func testRejectionNamesMemberOfSameRun(_ *testing.T, b *testBank) {
	first := b.signPayout("first")
	b.checkOutcome(first, accepted)
	early := b.signReplacement("early", first)
	assert.RequireValue(b.recordReturn("first"))
	late, expired := b.signReplacement("late", first), b.signReplacement("expired", first, setPayBy("2000-01-01"))
	b.checkOutcomes([]*receipt.Receipt{late, early, expired}, accepted, `payout "late" of the same family`, `has passed; also, payout "late"`)
}

func testReplacementStaysWithFirstPayoutsBank(t *testing.T, oldBank *testBank) {
	moveTime := startTime.Add(time.Minute).Format(time.RFC3339)
	assert.RequireNoError(t, oldBank.setKeys("key-0 sole 2040-01-01T00:00:00Z "+moveTime))
	newBank := oldBank.createBank(t, otherBank, "key-0 sole "+moveTime)
	unnamed, named := oldBank.signPayout("unnamed", setBank("")), oldBank.signPayout("named")
	oldBank.now = oldBank.now.Add(time.Hour)
	replacements := []*receipt.Receipt{oldBank.signReplacement("a", unnamed, setBank("")), oldBank.signReplacement("b", named, setBank(""))}
	oldBank.checkOutcomes(replacements, accepted, accepted)
	newBank.checkOutcomes(replacements, "not this bank's", "not this bank's")
}

func testRefusedFamilyIsNeverPaid(t *testing.T, b *testBank) {
	unlisted, first, paid := b.signPayout("unlisted", setKey("key-7")), b.signPayout("first"), b.signPayout("paid")
	replacement, altered := b.signReplacement("second", first), b.signPayout("altered")
	altered.Signature[0] ^= 1
	b.checkOutcomes([]*receipt.Receipt{unlisted, paid}, "key list", accepted)
	for expected, blocking := range map[string]*receipt.Receipt{
		`line 2: payout "paid"`: paid, "is accepted in batch 1": b.signReplacement("again", paid), "before this ledger began": b.signPayout("imported"), "not valid": altered,
	} {
		_, err := b.recordRefusals(1, unlisted, blocking)
		assert.CheckErrorText(t, err, expected)
	}
	b.checkOutcome(unlisted, "key list")

	backup := b.copyLedger()
	assert.RequireValue(b.recordReturn("paid"))
	for range 2 {
		if batches := assert.RequireValue(b.recordRefusals(1, unlisted, replacement, paid)); len(batches) != 1 || batches[0].Number != 2 || batches[0].PayoutCount != 0 {
			t.Fatalf("batches are %+v, expected the empty batch 2", batches)
		}
	}
	assert.RequireNoError(t, b.setKeys("key-{0..9}"))
	b.checkOutcomes([]*receipt.Receipt{unlisted, first, replacement, b.signReplacement("third", paid), paid}, "has refused", "has refused", "has refused", "has refused", earlier)
	if _, _, err := backup.acceptFile(2, formatReceipts(first)); !errors.Is(err, ErrDamaged) {
		t.Errorf("error of a backup without the refusal is %v, expected ErrDamaged", err)
	}
}

func TestOverlappingSolePeriodsOfTwoBanksAreFound(t *testing.T) {
	const january, march, may = " 2040-01-01T00:00:00Z", " 2040-03-01T00:00:00Z", " 2040-05-01T00:00:00Z"
	own := parseKeys("key-{0..9} sole" + january + march)
	for other, isDisjoint := range map[string]bool{
		"key-5 sole" + march: true, "key-5\nkey-10 sole" + january: true, "key-5 sole 2039-01-01T00:00:00Z" + january: true,
		"key-5 sole" + january: false, "key-5 sole 2040-03-01T00:00:00+01:00" + may: false, "key-{9..20} sole 2039-01-01T00:00:00Z": false,
	} {
		if err, reverseErr := own.CheckDisjoint(parseKeys(other)), parseKeys(other).CheckDisjoint(own); (err == nil) != isDisjoint || (reverseErr == nil) != isDisjoint {
			t.Errorf("%q: errors are %v and %v, expected the lists to be disjoint: %t", other, err, reverseErr, isDisjoint)
		}
	}
}

func TestSolePeriodCannotEndBeforeAcceptedPayout(t *testing.T) {
	const period = " sole 2040-01-01T00:00:00Z "
	b := newService(t).createBank(t, ownBank, "key-{0..1}"+period)
	b.checkOutcomes([]*receipt.Receipt{b.signPayout("a", setBank("")), b.signPayout("b", setKey("key-1"))}, accepted, accepted)
	assert.CheckErrorText(t, b.setKeys("key-{0..1}"+period+"2040-03-01T00:00:01Z"), `"key-0" cannot end`)
	assert.RequireNoError(t, b.setKeys("key-0"+period+"2040-03-01T00:00:02Z\nkey-1"+period+"2040-02-01T00:00:00Z"))
}

func TestInvalidKeyListIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"# nothing\n":           "has no key",
		"key-0\nkey-1 key-2":    "line 2: \"key-1 key-2\" does not have the form",
		"key-0,key-1":           "line 1",
		"key-0 sole":            "does not have the form",
		"key-0 sole 2027-01-01": "not an RFC 3339 time",
		"key-0 sole 2027-01-01T01:00:00+01:00 2027-01-01T00:00:00Z":                                  "expected a time after FROM",
		"key-{0..9} sole 2026-01-01T00:00:00Z\nkey-5 sole 2026-01-01T00:00:00Z 2027-01-01T00:00:00Z": `line 2: key "key-5" has a sole period that continues`,
		"key-5 sole 2026-01-01T00:00:00Z 2027-01-01T00:00:00Z\nkey-5 sole 2026-01-01T00:00:00Z":      "continues past the UNTIL",
		strings.Repeat("k{0..99999}\n", 11):                                                          "more than 1000000 keys",
	} {
		_, err := ParseKeyList(strings.NewReader(text))
		assert.CheckErrorText(t, err, expected)
	}
}

func TestDamagedAccountIsNotPaid(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	signAccount := func(account string) *receipt.Receipt {
		return b.signPayout(account, func(p *receipt.Payout) { p.Account, p.Amount.Currency = account, receipt.Currency{'U', 'S', 'D'} })
	}
	for _, account := range []string{"None", "****6789", "DE8937040044", "11000015 55001201"} {
		signed := signAccount(account)
		b.checkOutcome(signed, "account ")
		b.checkOutcome(b.signReplacement("for "+account, signed), accepted)
	}
	b.checkOutcomes([]*receipt.Receipt{signAccount("011000015 55001201"), signAccount("payee@example.com")}, accepted, accepted)
}
