package logclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/receipt"
)

func TestRejectedBatchWaitsForOnePolicyFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outdated := new(receipt.Policy)
		served, fetchCount := outdated, 0
		updatePolicy := newPolicyUpdater(outdated, func(*receipt.Policy) *receipt.Policy {
			fetchCount++
			time.Sleep(defaultTimeout)
			return served
		})
		for epoch := range uint32(2) {
			served = &receipt.Policy{Epoch: epoch}
			for range 1000 {
				if policy := updatePolicy(outdated); policy.Epoch != epoch {
					t.Fatalf("the policy has epoch %d, expected %d", policy.Epoch, epoch)
				}
			}
			if expected := int(epoch) + 1; fetchCount != expected {
				t.Errorf("fetchCount is %d, expected %d", fetchCount, expected)
			}
			time.Sleep(defaultTimeout)
		}
	})
}
