package transfer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// runPacer lets ten callers fetch full responses for duration, and returns the bytes a second.
func runPacer(p *pacer, now *time.Time, duration time.Duration) float64 {
	type turn struct {
		startAt   time.Time
		byteLimit int
	}
	var turns []turn
	byteCount, begin := 0, *now
	for len(turns) > 0 || now.Sub(begin) < duration {
		for len(turns) < 10 && now.Sub(begin) < duration {
			startAt, byteLimit := p.reserveTurn(*now, maxResponseBytes)
			turns = append(turns, turn{startAt, byteLimit})
		}
		*now, byteCount = turns[0].startAt, byteCount+turns[0].byteLimit
		p.chargeResponse(*now, turns[0].byteLimit, turns[0].byteLimit)
		turns = turns[1:]
	}
	return float64(byteCount) / now.Sub(begin).Seconds()
}

func TestPacerFollowsCongestion(t *testing.T) {
	p, now := &pacer{rate: minRate}, time.Unix(0, 0)
	runPacer(p, &now, 8*time.Second)
	if rate := runPacer(p, &now, time.Second); rate < 125e6 {
		t.Errorf("after 8 s without congestion the rate is %.0f bytes/s, expected 1 Gbit/s", rate)
	}
	p.setCongested(true)
	runPacer(p, &now, 2*time.Second)
	if rate := runPacer(p, &now, 20*time.Second); rate < 0.9*minRate || rate > 1.1*minRate {
		t.Errorf("under congestion the rate is %.0f bytes/s, expected %d", rate, minRate)
	}
}

func TestUnusedReservationsDelayNothing(t *testing.T) {
	p, now := &pacer{rate: minRate}, time.Unix(0, 0)
	for range 1000 {
		startAt, byteLimit := p.reserveTurn(now, maxResponseBytes)
		if startAt != now {
			t.Fatalf("a small request waits for %s", startAt.Sub(now))
		}
		now = now.Add(time.Millisecond)
		p.chargeResponse(now, byteLimit, 100)
	}
	if p.rate != minRate {
		t.Errorf("a rate that was never the limit has grown to %.0f", p.rate)
	}
}

func TestRequestsForBlocksDelayNoRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacer{rate: minRate, blockTurn: make(chan struct{}, 1)}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 100 {
			go func() { _, _, _ = p.waitForBlockTurn(ctx) }()
		}
		synctest.Wait()
		start := time.Now()
		if _, _, err := p.waitForTurn(ctx); err != nil || time.Since(start) > p.getTransferTime(minResponseBytes) {
			t.Errorf("a request has waited for %s with error %v, expected the time of two requests for blocks", time.Since(start), err)
		}
	})
}
