package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// pacedResponseTime is the time in which the pacer's rate transfers one response. A response
// arrives as a burst, so this bounds the wait of a vote behind it once the rate has found the link's.
const pacedResponseTime = 10 * time.Millisecond

// pacer limits what this party fetches in the background. The Budget of a server protects
// only that server's link, and has no limit for a party that the quorum needs. But such a
// party's votes are late if six servers fill its own link, or if it verifies on all its cores.
//
// The rate starts at minRate, and grows by half of what it has admitted, or by a factor of
// 1.6 a second, while the own round trips show no queue. Otherwise it falls eight times as fast.
type pacer struct {
	// blockTurn has capacity 1, and is full while a request for blocks waits for its reservation.
	blockTurn chan struct{}

	mutex       sync.Mutex // guards the fields below
	isCongested bool
	rate        float64
	// idleAt is when the admitted responses will have arrived at the rate.
	idleAt time.Time
}

func (p *pacer) setCongested(isCongested bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isCongested = isCongested
}

// waitForTurn returns the size that the caller may request. It must call chargeResponse with reservedBytes, also after an error.
func (p *pacer) waitForTurn(ctx context.Context) (byteLimit, reservedBytes int, err error) {
	startAt, byteLimit := p.reserveTurn(time.Now(), maxResponseBytes)
	return byteLimit, byteLimit, wait.SleepUntil(ctx, startAt)
}

// waitForBlockTurn is waitForTurn for blocks, for which the store has about 100 small requests open. Only one
// of them has a reservation. Otherwise a repair, and a fall of the rate, would wait for seconds behind them.
func (p *pacer) waitForBlockTurn(ctx context.Context) (byteLimit, reservedBytes int, err error) {
	select {
	case p.blockTurn <- struct{}{}:
		defer func() { <-p.blockTurn }()
	case <-ctx.Done():
		return 0, 0, ctx.Err()
	}
	startAt, reservedBytes := p.reserveTurn(time.Now(), minResponseBytes/2)
	return minResponseBytes, reservedBytes, wait.SleepUntil(ctx, startAt)
}

func (p *pacer) reserveTurn(now time.Time, maxBytes int) (startAt time.Time, byteLimit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	byteLimit = min(max(int(p.rate*pacedResponseTime.Seconds()), minResponseBytes), maxBytes)
	if startAt = p.idleAt; startAt.Before(now) {
		startAt = now
	}
	p.idleAt = startAt.Add(p.getTransferTime(byteLimit))
	return startAt, byteLimit
}

// chargeResponse replaces a reservation of byteLimit by the bytes that were received.
func (p *pacer) chargeResponse(now time.Time, byteLimit, receivedBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idleAt = p.idleAt.Add(p.getTransferTime(receivedBytes - byteLimit))
	if p.isCongested {
		p.rate = max(p.rate-4*float64(receivedBytes), minRate)
	} else if p.idleAt.After(now) { // A rate that is not the limit must not grow.
		p.rate = min(p.rate+float64(receivedBytes)/2, maxRate)
	}
}

func (p *pacer) getTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / p.rate * float64(time.Second))
}
