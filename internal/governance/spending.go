package governance

import (
	"fmt"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
)

// spender addresses the spending of a key or submitter. A limit that replaces another
// in the same currency inherits that spending. number is keytable.Absent before a submitter's first charge.
type spender struct {
	table  *keytable.Table
	number keytable.Number
	// isApproved selects the owner's second total, which its approvers' limits bound.
	isApproved bool
}

func (s spender) selectApproved() spender {
	s.isApproved = true
	return s
}

// getWindowName returns the currency under which the table has the total. That of approved
// payouts starts with a lower-case letter, which no currency does.
func (s spender) getWindowName(currency receipt.Currency) receipt.Currency {
	if s.isApproved {
		currency[0] += 'a' - 'A'
	}
	return currency
}

func findSpender(table *keytable.Table, id string) spender {
	number, _ := table.Find([]byte(id))
	return spender{table: table, number: number}
}

func (s spender) getSpent(currency receipt.Currency, timestampMS uint64) uint64 {
	if s.number == keytable.Absent {
		return 0
	}
	return s.table.GetSpent(s.number, s.getWindowName(currency), timestampMS)
}

func (s spender) addSpending(amount receipt.Amount, timestampMS uint64) {
	s.table.AddSpending(s.number, receipt.Amount{Currency: s.getWindowName(amount.Currency), MinorUnits: amount.MinorUnits}, timestampMS)
}

func (s spender) listBuckets(currency receipt.Currency) []keytable.Bucket {
	if s.number == keytable.Absent {
		return nil
	}
	return s.table.ListBuckets(s.number, currency)
}

// clearSpending forgets the spending of each independent key and submitter whose limits operations remove.
func (s *State) clearSpending(operations []Operation) {
	for i := range operations {
		operation := &operations[i]
		if operation.Kind != KindRemoveLimits {
			continue
		}
		if number, found := s.submitterTable.Find([]byte(operation.SubmitterID)); found {
			s.submitterTable.ClearSpending(number)
		}
		for _, keyID := range operation.keyIDs {
			if number, found := s.table.Find([]byte(keyID)); found && s.table.Get(number).Namespace == 0 {
				s.table.ClearSpending(number)
			}
		}
	}
}

// pastSpending is a bucket on its way to another table.
type pastSpending struct {
	currency receipt.Currency
	keytable.Bucket
}

func addPastSpending(table *keytable.Table, number keytable.Number, spending []pastSpending) {
	for _, past := range spending {
		table.AddSpending(number, receipt.Amount{Currency: past.currency, MinorUnits: past.MinorUnits}, past.LastMS)
	}
}

func addSubmitterSpending(table *keytable.Table, id string, spending []pastSpending) {
	if len(spending) > 0 {
		addPastSpending(table, table.Add(keytable.Key{ID: []byte(id)}), spending)
	}
}

// CanonicalizeTables makes the pages of the tables the same at all replicas, whichever snapshot
// without pages each has restored. It runs once, at the start of block version 5.
func (s *State) CanonicalizeTables(timestampMS uint64) {
	sorted := keytable.New()
	for _, id := range slices.Sorted(maps.Keys(s.submitters)) {
		var spending []pastSpending
		for _, limit := range s.submitters[id].limits {
			for _, bucket := range findSpender(s.submitterTable, id).listBuckets(limit.Currency) {
				spending = append(spending, pastSpending{limit.Currency, bucket})
			}
		}
		addSubmitterSpending(sorted, id, spending)
	}
	s.submitterTable = sorted
	s.submitterTable.Canonicalize(timestampMS)
	s.table.Canonicalize(timestampMS)
}

// CaptureTables returns what MarshalPermissions leaves out. CanonicalizeTables must have run.
func (s *State) CaptureTables() (keys, submitters paged.Snapshot) {
	return s.table.Capture(), s.submitterTable.Capture()
}

// RestoreTables reverses CaptureTables, and replaces the result of GetKeyTable.
func (s *State) RestoreTables(keys, submitters paged.Snapshot) (err error) {
	if s.table, err = keytable.Restore(keys); err != nil {
		return fmt.Errorf("restore the keys: %w", err)
	}
	if s.submitterTable, err = keytable.Restore(submitters); err != nil {
		return fmt.Errorf("restore the spending of the submitters: %w", err)
	}
	return nil
}
