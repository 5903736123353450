package transfer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/protocol"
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
			for party := protocol.PartyID(i + 1); budget.WaitForTurn(ctx, party) == nil; {
				budget.ChargeAnswer(party, size, 0)
				rates[i] += float64(size) / duration.Seconds()
			}
		})
	}
	requesters.Wait()
	return rates
}

func TestFloodersShareTheMinimumRateEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{rate: minRate}
		budget.SetLoad(Load{IsCongested: true})
		for i, rate := range floodBudget(t, budget, time.Minute, 2<<20, 2<<20, 256<<10, 64<<10, 64<<10, 4<<10) {
			if share := float64(minRate) / 6; rate < 0.9*share || rate > 1.1*share {
				t.Errorf("requester %d got %.0f bytes a second, expected about %.0f", i, rate, share)
			}
		}
	})
}

func TestRateFollowsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{rate: minRate}
		floodBudget(t, budget, 4*time.Second, 64<<10)
		if budget.rate < 8*minRate {
			t.Fatalf("the rate is %.0f after 4 s without congestion, expected at least %d", budget.rate, 8*minRate)
		}
		budget.SetLoad(Load{IsCongested: true})
		floodBudget(t, budget, time.Second, 64<<10)
		if budget.rate != minRate {
			t.Fatalf("the rate is %.0f after 1 s of congestion, expected %d", budget.rate, minRate)
		}
	})
}

func TestOnlyAPartyThatTheQuorumNeedsIsExempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			requester   protocol.PartyID
			unavailable protocol.PartySet
			isExempt    bool
		}{
			{1, protocol.NewPartySet(2), false},
			{1, protocol.NewPartySet(1, 2), false},
			{0, protocol.NewPartySet(1, 2, 3), false},
			{1, protocol.NewPartySet(2, 3), true},
			{1, protocol.NewPartySet(1, 2, 3), true},
		} {
			budget, start := &Budget{rate: minRate}, time.Now()
			budget.SetLoad(Load{IsCongested: true, Unavailable: c.unavailable})
			budget.ChargeAnswer(c.requester, minRate, 0)
			if err := budget.WaitForTurn(t.Context(), c.requester); err != nil || (time.Since(start) == 0) != c.isExempt {
				t.Errorf("the wait took %s with error %v for %+v", time.Since(start), err, c)
			}
		}
	})
}

// Party 1 catches up, and parties 2 and 3 claim to do so too. One or both of them request data.
func TestPartiesThatClaimNotToVoteStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, requesters := range [][]protocol.PartyID{{1, 2}, {1, 2, 3}} {
			for _, measured := range requesters {
				budget := &Budget{rate: minRate}
				budget.SetLoad(Load{IsCongested: true, Unavailable: protocol.NewPartySet(1, 2, 3)})
				for _, requester := range requesters {
					budget.ChargeAnswer(requester, 0, 0)
				}
				// The liars get minRate together, and party 1 as much as one of them. Once it is alone, it has no limit.
				liarCount := time.Duration(len(requesters) - 1)
				for _, expected := range []time.Duration{2*liarCount*time.Second - budgetBurst, 0} {
					start := time.Now()
					budget.ChargeAnswer(measured, 2*minRate, 0)
					err := budget.WaitForTurn(t.Context(), measured)
					if actual := time.Since(start).Round(time.Millisecond); err != nil || actual != expected {
						t.Errorf("%s of %v waited for %s with error %v, expected %s", measured, requesters, actual, err, expected)
					}
				}
			}
		}
	})
}

func TestReturningPairIsExemptWhileTwoOthersAreUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := &Budget{rate: minRate}, time.Now()
		budget.SetLoad(Load{IsCongested: true, Unavailable: protocol.NewPartySet(1, 2, 3, 4)})
		budget.ChargeAnswer(1, minRate, 0)
		budget.ChargeAnswer(2, minRate, 0)
		if err := budget.WaitForTurn(t.Context(), 2); err != nil || time.Since(start) != 0 {
			t.Errorf("the wait took %s with error %v, expected none", time.Since(start), err)
		}
	})
}

// Such answers cause no congestion, so nothing else would limit the reads from the store.
func TestSmallAnswersDoNotRaiseTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, readBytes := range []int{0, protocol.MaxBlockBytesPerOrigin} {
			budget := &Budget{rate: minRate}
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end) && budget.WaitForTurn(t.Context(), 1) == nil; {
				budget.ChargeAnswer(1, 40, readBytes)
			}
			if budget.rate != minRate {
				t.Errorf("the rate is %.0f after answers of 40 bytes for which %d were read, expected %d", budget.rate, readBytes, minRate)
			}
		}
	})
}

// Party 1 is away, and party 3 claims not to vote. So four honest parties run, and only
// party 1's catch-up needs protection from party 2, whatever that claims about itself.
func TestFaultyRequesterIsLimitedOnceTheHonestPartyFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, unavailable := range []protocol.PartySet{protocol.NewPartySet(1, 2, 3), protocol.NewPartySet(1, 3)} {
			budget, start := &Budget{rate: minRate}, time.Now()
			budget.SetLoad(Load{IsCongested: true, Unavailable: unavailable})
			budget.ChargeAnswer(1, 0, 0)
			budget.ChargeAnswer(2, minRate, 0)
			err := budget.WaitForTurn(t.Context(), 2)
			if actual, expected := time.Since(start), time.Second-budgetBurst; err != nil || actual != expected {
				t.Errorf("party 2 waited for %s with error %v while %s are unavailable, expected %s", actual, err, unavailable, expected)
			}
		}
	})
}

func TestLowestRateFollowsTheEntryRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{rate: minRate}
		for _, c := range []struct{ entryRate, expected float64 }{{12_000, minRate}, {96_000, 8 * minRate}, {0, minRate}} {
			budget.SetLoad(Load{IsCongested: true, EntryRate: c.entryRate})
			if actual := floodBudget(t, budget, 20*time.Second, 64<<10)[0]; actual < 0.95*c.expected || actual > 1.05*c.expected {
				t.Errorf("the requester got %.0f bytes a second at %.0f entries a second, expected %.0f", actual, c.entryRate, c.expected)
			}
		}
	})
}
