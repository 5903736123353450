package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

// An HTTP/2 deadline waits for its connection's loop, which other calls must not have to do.
func TestEvictionDoesNotHoldTheBudgetWhileItInterruptsATransfer(t *testing.T) {
	budget := &memoryBudget{limit: callSize}
	stalled := &reservation{budget: budget}
	assert.RequireNoError(t, stalled.reserveBytes(callSize))
	isBudgetAvailable := false
	stalled.startTransfer(func(*http.ResponseController, time.Time) error {
		if isBudgetAvailable = budget.mutex.TryLock(); isBudgetAvailable {
			budget.mutex.Unlock()
		}
		return nil
	})
	stalled.transferStart = time.Now().Add(-minEvictionAge)
	assert.RequireNoError(t, (&reservation{budget: budget}).reserveBytes(callSize))
	stalled.releaseBytes()
	if !isBudgetAvailable {
		t.Error("the transfer was not interrupted, or only while the budget was locked")
	}
}
