package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/receipt"
)

// conflictProcedure follows "A request ID conflict" in docs/runbook.md. It decides only from
// sentPayouts, which are the platform's records, and from the results of the commands.
type conflictProcedure struct {
	*platform
	sentPayouts []receipt.Payout
}

// sendPayout records and signs payout, and returns the file of its receipt.
func (c *conflictProcedure) sendPayout(payout receipt.Payout, expectedCode int) string {
	c.Helper()
	c.sentPayouts = append(c.sentPayouts, payout)
	name := fmt.Sprint("sent-", len(c.sentPayouts))
	result := c.callGateway([]int{expectedCode}, "sign", "--out", name+".receipt", c.writePayouts(name+".jsonl", payout))
	if expectedCode != 0 {
		c.requireErrorText(result, "rows with request_id_conflict: 1")
	}
	return name + ".receipt"
}

// reissueUnlessSignedElsewhere applies the condition that precedes the section's steps.
func (c *conflictProcedure) reissueUnlessSignedElsewhere(payout receipt.Payout) {
	c.Helper()
	isSignedElsewhere := slices.ContainsFunc(c.sentPayouts, func(sent receipt.Payout) bool {
		return sent.Reference == payout.Reference && sent.RequestID != payout.RequestID && sent.RequestID != payout.Replaces
	})
	if !isSignedElsewhere {
		// The bank rejects a replacement whose first payout is paid.
		c.reissuePayout(payout, payout.Reference+"-new", payout.Replaces, 0, 2)
	}
}

// settleConflict sends payout, which must conflict, and then follows steps 2 to 4.
func (c *conflictProcedure) settleConflict(payout receipt.Payout) {
	c.Helper()
	loggedIndex := slices.IndexFunc(c.sentPayouts, func(sent receipt.Payout) bool { return sent.RequestID == payout.RequestID })
	c.sendPayout(payout, 1)
	if loggedIndex < 0 {
		result := c.callGateway([]int{3}, "cancel", "--expected", c.writePayouts("records.jsonl", payout), payout.RequestID)
		c.requireErrorText(result, `follow "A request ID conflict" in docs/runbook.md before you use a new ID`)
		c.reissueUnlessSignedElsewhere(payout)
		return
	}
	logged := c.sentPayouts[loggedIndex]
	c.callGateway([]int{0}, "sign", "--out", payout.RequestID+".logged", c.writePayouts("logged.jsonl", logged))
	switch {
	case logged.Reference != payout.Reference:
		c.reissueUnlessSignedElsewhere(payout)
	case logged.Replaces == payout.Replaces:
		result := c.callGateway([]int{2}, "cancel", "--expected", "logged.jsonl", logged.RequestID)
		c.requireErrorText(result, "except as a replacement")
		c.reissuePayout(payout, payout.RequestID+"-b", payout.RequestID, 0)
	default:
		c.refuseReceipt(payout.RequestID + ".logged")
		c.reissueUnlessSignedElsewhere(payout)
	}
}

func changeRequestID(payout receipt.Payout, requestID, replaces string) receipt.Payout {
	payout.RequestID, payout.Replaces = requestID, replaces
	return payout
}

func checkConflictProcedurePaysEachDebtOnce(_ *testing.T, p *platform) {
	c := &conflictProcedure{platform: p}

	// Two debts have one ID.
	c.acceptReceipt(c.sendPayout(c.addDebt("reused", "A"), 0), 0)
	c.settleConflict(changeRequestID(c.addDebt("second-use", "A"), "reused", ""))

	// A second export gives a paid debt the ID of another row.
	renumbered := c.addDebt("renumbered", "A")
	c.acceptReceipt(c.sendPayout(renumbered, 0), 0)
	c.settleConflict(changeRequestID(renumbered, "reused", ""))

	// The logged payout is an earlier version of the debt, and its receipt reaches the bank last.
	debt := c.addDebt("corrected", "A")
	earlier := debt
	earlier.Amount.MinorUnits++
	earlierReceipt := c.sendPayout(earlier, 0)
	c.settleConflict(debt)
	c.acceptReceipt(earlierReceipt, 2)

	// The earlier version of a replacement lacks replaces, so it is outside the paid family.
	debt = c.addDebt("replaced", "A")
	c.acceptReceipt(c.sendPayout(debt, 0), 0)
	earlierReceipt = c.sendPayout(changeRequestID(debt, "lacks-replaces", ""), 0)
	c.settleConflict(changeRequestID(debt, "lacks-replaces", "replaced"))
	c.acceptReceipt(earlierReceipt, 2)

	// A thief has taken the ID for another payee, and the bank has paid the platform's replacement of it.
	debt = c.addDebt("taken-and-replaced", "A")
	c.signMessage(divertPayout(debt), nil)
	c.acceptReceipt(c.sendPayout(changeRequestID(debt, "taken-and-replaced-b", debt.RequestID), 0), 0)
	c.settleConflict(debt)

	c.requireEachDebtPaidOnce()
}
