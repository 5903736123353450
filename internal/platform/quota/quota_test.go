package quota

import "testing"

func TestCompetingAccountsConvergeToEqualParts(t *testing.T) {
	budget := NewBudget(900)
	for budget.ReserveBytes("first", 1) {
		continue
	}
	if used := budget.usedBytes["first"]; used != 720 {
		t.Errorf("a single account holds %d of 900 bytes, expected four fifths", used)
	}
	for range 900 {
		budget.ReserveBytes("second", 1)
		budget.ReleaseBytes("first", 1)
		budget.ReserveBytes("first", 1)
	}
	if first, second := budget.usedBytes["first"], budget.usedBytes["second"]; first != 400 || second != 400 || !budget.ReserveBytes("third", 80) {
		t.Errorf("the accounts hold %d and %d bytes, expected 400 each and room for a third", first, second)
	}
}
