package relay

import (
	"strconv"
	"time"
)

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

// ExhaustRepeatedReads makes the repeated reads of every existing account wait for an hour.
func (r *Relay) ExhaustRepeatedReads() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, existing := range r.accounts {
		for range time.Hour / time.Second * repeatedReadRate / repeatedReadBurst {
			existing.repeatedReads.ReserveN(time.Now(), repeatedReadBurst)
		}
	}
}
