package transfer

import (
	"context"
	"crypto/ed25519"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// floodBudget returns the bytes a second that each requester gets, if it always asks for
// answers of its size in answerSizes.
func floodBudget(t *testing.T, budget *Budget, duration time.Duration, answerSizes ...int) []float64 {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	rates := make([]float64, len(answerSizes))
	var requesters sync.WaitGroup
	for i, size := range answerSizes {
		requesters.Go(func() {
			for key := (ed25519.PublicKey{byte(i)}); budget.WaitForTurn(ctx, key) == nil; {
				budget.ChargeAnswer(key, size, 0)
				rates[i] += float64(size) / duration.Seconds()
			}
		})
	}
	requesters.Wait()
	return rates
}

func TestFloodersShareTheMinimumRateEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newBudget()
		budget.SetLoad(LoadCongested)
		for i, rate := range floodBudget(t, budget, time.Minute, 2<<20, 2<<20, 256<<10, 64<<10, 64<<10, 4<<10) {
			if share := float64(minRate) / 6; rate < 0.9*share || rate > 1.1*share {
				t.Errorf("requester %d got %.0f bytes a second, expected about %.0f", i, rate, share)
			}
		}
	})
}

func TestRateFollowsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newBudget()
		floodBudget(t, budget, 4*time.Second, 64<<10)
		if budget.rate < 16*minRate {
			t.Fatalf("the rate is %.0f after 4 s without congestion, expected at least %d", budget.rate, 16*minRate)
		}
		budget.SetLoad(LoadCongested)
		floodBudget(t, budget, time.Second, 64<<10)
		if budget.rate != minRate {
			t.Fatalf("the rate is %.0f after 1 s of congestion, expected %d", budget.rate, minRate)
		}
		time.Sleep(time.Second)
		budget.SetLoad(LoadNoQuorum)
		key, start := ed25519.PublicKey{1}, time.Now()
		budget.ChargeAnswer(key, 1<<30, 0)
		if err := budget.WaitForTurn(t.Context(), key); err != nil || time.Since(start) > 0 {
			t.Fatalf("a requester waited for %s with error %v, expected no limit without a quorum", time.Since(start), err)
		}
	})
}
