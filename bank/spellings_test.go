package bank

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// listSpellings returns spellings of the UUID with this number: the canonical one, one in upper
// case, one in braces without hyphens, and one in mixed case.
func listSpellings(number int) []string {
	canonical := fmt.Sprintf("0bcdef00-0000-4000-8000-%012d", number)
	return []string{canonical, strings.ToUpper(canonical), "{" + strings.ReplaceAll(canonical, "-", "") + "}", "0BcDeF" + canonical[6:]}
}

// runSpellingPairs calls check with each ordered pair of spellings, each time of a new UUID.
func runSpellingPairs(check func(first, second string)) {
	spellingCount := len(listSpellings(0))
	for number := range spellingCount * spellingCount {
		if spellings, i, j := listSpellings(number), number/spellingCount, number%spellingCount; i != j {
			check(spellings[i], spellings[j])
		}
	}
}

func nameMember(requestID string) string { return fmt.Sprintf("%q of the same family", requestID) }

func TestOneSpellingOfAUUIDIsPaid(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	var expectedIDs []string
	runSpellingPairs(func(firstID, secondID string) {
		first, second := b.signPayout(firstID), b.signPayout(secondID, setKey("key-1"))
		lines := []*receipt.Receipt{first, second, b.signReplacement("for "+secondID, second, setKey("key-1")), first}
		b.checkOutcomes(lines, accepted, nameMember(firstID), nameMember(firstID), earlier)
		b.checkOutcomes(lines, earlier, nameMember(firstID), nameMember(firstID), earlier)
		_, err := b.recordRefusals(allBooked, second)
		assert.CheckErrorText(t, err, nameMember(firstID))
		_, err = b.recordReturn(secondID)
		assert.CheckErrorText(t, err, "has not accepted")

		assert.RequireValue(b.recordReturn(firstID))
		replacementID := "after the return of " + firstID
		lines = []*receipt.Receipt{second, b.signReplacement(replacementID, first), b.signReplacement("also for "+secondID, second, setKey("key-1"))}
		b.checkOutcomes(lines, "logged before the return", accepted, nameMember(replacementID))
		b.checkOutcomes(lines, nameMember(replacementID), earlier, nameMember(replacementID))
		expectedIDs = append(expectedIDs, firstID, replacementID)
	})
	b.checkPaidIDs(strings.Join(expectedIDs, " "))
}

func TestReplacementAndRefusalCoverEachSpelling(t *testing.T) {
	s := newService(t)
	replaced, refused, unrelated := s.createBank(t, ownBank, ownKeys), s.createBank(t, ownBank, ownKeys), s.signPayout("unrelated")
	runSpellingPairs(func(firstID, secondID string) {
		first, second := s.signPayout(firstID), s.signPayout(secondID)
		lines := []*receipt.Receipt{s.signReplacement("for "+firstID, first), second}
		replaced.checkOutcomes(lines, accepted, nameMember("for "+firstID))
		replaced.checkOutcomes(lines, earlier, nameMember("for "+firstID))
		assert.RequireValue(refused.recordRefusals(0, first))
		refused.checkOutcome(second, "has refused")
	})
	// The spellings are the replacements' own IDs here, and their first payouts differ.
	spellings := listSpellings(100)
	lines := []*receipt.Receipt{s.signReplacement(spellings[1], unrelated), s.signReplacement(spellings[2], s.signPayout("other"))}
	replaced.checkOutcomes(lines, accepted, nameMember(spellings[1]))
	replaced.checkOutcomes(lines, earlier, nameMember(spellings[1]))
}

func TestImportedIDCoversEachSpelling(t *testing.T) {
	s := newService(t)
	runSpellingPairs(func(importedID, loggedID string) {
		// The bank's export has changed the spelling.
		s := s.forkLog()
		signed := s.signPayout(loggedID)
		b := s.createBank(t, ownBank, ownKeys, importedID)
		b.checkOutcome(signed, earlier)
		assert.RequireValue(b.recordReturn(loggedID))
		b.checkOutcome(s.signReplacement("second", signed), accepted)
	})
	runSpellingPairs(func(importedID, laterID string) {
		for _, isLogged := range []bool{false, true} {
			s := s.forkLog()
			if isLogged {
				s.signPayout(importedID)
			}
			b := s.createBank(t, ownBank, ownKeys, importedID)
			b.checkOutcome(s.signPayout("new"), accepted)
			later := s.signPayout(laterID)
			b.checkOutcomes([]*receipt.Receipt{later, s.signReplacement("second", later)}, fmt.Sprintf("%q", importedID), fmt.Sprintf("%q", importedID))
			b.checkPaidIDs("new")
		}
	})
}

// The import does not show which of two logged spellings the bank has paid.
func TestUnloggedImportedIDNeedsAReturnOfEachLoggedSpelling(t *testing.T) {
	shared, spellings := newService(t), listSpellings(0)
	for _, order := range [][3]int{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}, {2, 0, 3}} {
		s, returnedID, otherID, importedID := shared.forkLog(), spellings[order[0]], spellings[order[1]], spellings[order[2]]
		returned, other := s.signPayout(returnedID), s.signPayout(otherID)
		b := s.createBank(t, ownBank, ownKeys, importedID)
		assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
			_, err := ledger.Accept(t.Context(), bytes.NewReader(formatReceipts(returned, other)), AcceptOptions{HasNoUnknownReplacements: true})
			return err
		}))
		assert.RequireValue(b.recordReturn(returnedID))
		b.checkOutcome(s.signReplacement("second", returned), nameMember(otherID))
		assert.RequireValue(b.recordReturn(otherID))
		b.checkOutcome(s.signReplacement("third", returned), accepted)
	}
}

// An earlier version of the ledger has paid each spelling.
func TestEachPaidSpellingNeedsItsOwnReturn(t *testing.T) {
	s, spellings := newService(t), listSpellings(1)
	spellings = append(spellings, "0bCdEf"+spellings[0][6:])
	var paid []*receipt.Receipt
	var booked string
	for _, spelling := range spellings {
		paid = append(paid, s.signPayout(spelling))
		booked += string(paid[len(paid)-1].Message) + "\n"
	}
	b := &testBank{s, t, filepath.Join(t.TempDir(), "ledger")}
	assert.RequireNoError(t, b.createFromConfig(&Config{Bank: ownBank, Policy: s.Policy, Keys: parseKeys(ownKeys), HasNoEarlierPayments: true, Booked: strings.NewReader(booked), LastBatch: 1,
		HasNoHistoryHash: true, HasNoRefusals: true}))
	decideLine := func(signed *receipt.Receipt) string {
		decisions, _, err := b.acceptFile(1, formatReceipts(signed))
		assert.RequireNoError(t, err)
		return describeOutcome(decisions[0])
	}
	for i, spelling := range spellings {
		own, replacement := decideLine(paid[i]), decideLine(s.signReplacement(fmt.Sprint("early-", i), paid[0]))
		if own != earlier || !strings.Contains(replacement, nameMember(spelling)) {
			t.Fatalf("outcomes are %q and %q, expected %s and a rejection that names %q", own, replacement, earlier, spelling)
		}
		assert.RequireValue(b.recordReturn(spelling))
	}
	if outcome := decideLine(s.signReplacement("last", paid[0])); outcome != accepted {
		t.Errorf("outcome after all returns is %q, expected %s", outcome, accepted)
	}
}

// A run of version 2 lacks the spellings, but still shows that the journal was rolled back.
func TestIndexOfVersion2IsRebuilt(t *testing.T) {
	b, spellings := newService(t).createBank(t, ownBank, ownKeys), listSpellings(1)
	b.checkOutcome(b.signPayout(spellings[1]), accepted)
	directory := filepath.Join(b.directory, indexDirectoryName)
	for _, file := range assert.RequireValue(os.ReadDir(directory)) {
		assert.RequireNoError(t, os.Rename(filepath.Join(directory, file.Name()), filepath.Join(directory, strings.Replace(file.Name(), runNamePrefix, "v2-", 1))))
	}
	b.checkOutcome(b.signPayout(spellings[0]), nameMember(spellings[1]))
	assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "v2-2-2-00.run"), nil, 0o600))
	b.checkRunFails("the journal has only 1", b.signPayout("new"))
}

// An earlier version of the ledger has paid one spelling, and refused another.
func TestRefusedSpellingHidesNoPayment(t *testing.T) {
	b, spellings := newService(t).createBank(t, ownBank, ownKeys), listSpellings(1)
	paid := b.signPayout(spellings[0])
	b.checkOutcome(paid, accepted)
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.commitEmptyBatch(record{Refused: spellings[1:2]})
		return err
	}))
	b.checkOutcome(b.signReplacement("second", paid), nameMember(spellings[0])+" is accepted in batch 1")
	assert.RequireValue(b.recordReturn(spellings[0]))
	b.checkOutcome(b.signReplacement("third", paid), fmt.Sprintf("has refused payout %q", spellings[1]))
}
