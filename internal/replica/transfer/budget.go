package transfer

import (
	"context"
	"crypto/ed25519"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// The rates are in bytes a second, for all requesters together. minRate is a third
	// of 100 Mbit/s, which live traffic leaves free. Three servers at minRate fill
	// the link of one requester.
	minRate = 4 << 20
	maxRate = 1 << 30
	// budgetBurst is the part of its share that a requester may use in advance.
	budgetBurst = 50 * time.Millisecond
	// An answer costs its size in bytes, but at least minCost, and at least one for
	// each readsPerSentByte bytes that were read for it.
	minCost          = 1 << 10
	readsPerSentByte = 16
)

// Load is the state of the live traffic, as the server's own consensus sees it.
type Load int32

const (
	// LoadNormal lets the rate grow while it is the limit.
	LoadNormal Load = iota
	// LoadCongested means that live messages queue, which lowers the rate.
	LoadCongested
	// LoadNoQuorum means that fewer than five parties vote. Nothing is signed until
	// a requester has caught up, so there is no limit.
	LoadNoQuorum
)

// Budget divides one rate equally among the requesters that are being served. The
// rate doubles about once a second while it is the limit, and falls several times as
// fast while the link is congested.
type Budget struct {
	load atomic.Int32

	mutex sync.Mutex // guards the fields below
	rate  float64
	// fullAt holds, by key, when the bucket of each recent requester is full again.
	fullAt map[string]time.Time
}

func newBudget() *Budget { return &Budget{rate: minRate, fullAt: make(map[string]time.Time)} }

// SetLoad reports the state of the live traffic.
func (b *Budget) SetLoad(load Load) { b.load.Store(int32(load)) }

// WaitForTurn waits until requester may get an answer, of any size. So an occasional
// answer is never delayed.
func (b *Budget) WaitForTurn(ctx context.Context, requester ed25519.PublicKey) error {
	b.mutex.Lock()
	fullAt := b.fullAt[string(requester)]
	b.mutex.Unlock()
	return wait.SleepUntil(ctx, fullAt.Add(-budgetBurst))
}

// ChargeAnswer charges requester for an answer of sentBytes, for which readBytes
// were read from the store.
func (b *Budget) ChargeAnswer(requester ed25519.PublicKey, sentBytes, readBytes int) {
	load := Load(b.load.Load())
	if load == LoadNoQuorum {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, key := time.Now(), string(requester)
	maps.DeleteFunc(b.fullAt, func(_ string, fullAt time.Time) bool { return fullAt.Before(now) })
	if _, isRecent := b.fullAt[key]; !isRecent {
		b.fullAt[key] = now
	}
	cost := float64(max(sentBytes, readBytes/readsPerSentByte, minCost))
	share := b.rate / float64(len(b.fullAt))
	b.fullAt[key] = b.fullAt[key].Add(time.Duration(cost / share * float64(time.Second)))
	if load == LoadCongested {
		b.rate = max(b.rate-8*cost, minRate)
	} else if b.fullAt[key].Sub(now) > budgetBurst {
		b.rate = min(b.rate+cost, maxRate)
	}
}

// getResponseBytes returns the size of a response whose size the server chooses: what
// the rate allows in two bursts, so that one request at a time can use a fast path.
func (b *Budget) getResponseBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return min(max(int(2*b.rate*budgetBurst.Seconds()), minResponseBytes), maxResponseBytes)
}
