package quota

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
)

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

func TestWaitersGetRoomInOrderAndBlockNoOtherAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1000)
		budget.ReserveBytes("busy", 800)
		ended := make(chan string, 4)
		startWaiter := func(ctx context.Context, name, account string, byteCount int) {
			go func() {
				if budget.WaitForBytes(ctx, account, byteCount) != nil {
					name += " failed"
				}
				ended <- name
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		startWaiter(ctx, "cancelled", "busy", 500)
		startWaiter(t.Context(), "large", "busy", 300)
		startWaiter(t.Context(), "small", "busy", 10)
		startWaiter(t.Context(), "other", "quiet", 50)
		for _, step := range []func(){func() { budget.ReleaseBytes("busy", 100) }, cancel, func() { budget.ReleaseBytes("busy", 240) }, func() { budget.ReleaseBytes("busy", 10) }} {
			step()
			synctest.Wait()
		}
		names := []string{<-ended, <-ended, <-ended, <-ended}
		if expected := []string{"other", "cancelled failed", "large", "small"}; !slices.Equal(names, expected) || budget.freeBytes != 190 || len(budget.waiters) != 0 {
			t.Errorf("the waiters ended as %q and left %d free bytes, expected %q and 190", names, budget.freeBytes, expected)
		}
	})
}

func TestStreamOfSmallReservationsDoesNotStarveAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const smallSize, heldCount, largeSize = 10, 70, 300
		budget := NewBudget(1000)
		budget.ReserveBytes("busy", heldCount*smallSize)
		result := make(chan error, 1)
		go func() { result <- budget.WaitForBytes(t.Context(), "busy", largeSize) }()
		synctest.Wait()
		overtakingCount := 0
		for range heldCount {
			budget.ReleaseBytes("busy", smallSize)
			if synctest.Wait(); len(result) > 0 {
				break
			}
			if budget.ReserveBytes("busy", smallSize) {
				overtakingCount++
			}
		}
		if len(result) == 0 || overtakingCount != largeSize/smallSize {
			t.Errorf("%d waiters were admitted after %d small reservations, expected 1 after %d", len(result), overtakingCount, largeSize/smallSize)
		}
	})
}
