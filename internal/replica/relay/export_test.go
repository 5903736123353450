package relay

import "strconv"

// FillWaitingBudget leaves no room for a job that waits. The account "0" then holds most of that budget.
func (r *Relay) FillWaitingBudget() {
	for account, byteCount := 0, maxWaitingJobBytes/2; byteCount >= jobCost/4; account++ {
		if !r.waitingBudget.ReserveBytes(strconv.Itoa(account), byteCount) {
			byteCount /= 2
		}
	}
}

// ReleaseWaitingBytes reverses a part of FillWaitingBudget.
func (r *Relay) ReleaseWaitingBytes(byteCount int) { r.waitingBudget.ReleaseBytes("0", byteCount) }
