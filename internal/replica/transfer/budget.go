package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// The rates are in bytes a second, for all requesters together. minRate is a third
	// of 100 Mbit/s, which live traffic leaves free. Three servers at minRate fill
	// the link of one requester.
	minRate = 4 << 20
	maxRate = 1 << 30
	// Above minRateEntryRate entries a second the lowest rate grows in proportion, as the required link does.
	// A returning party has then missed that much more, and a busy host's delays look like congestion.
	minRateEntryRate = 12_000
	// budgetBurst is the part of its share that a requester may use in advance.
	budgetBurst = 100 * time.Millisecond
	// An answer costs at least the time in which minRate sends minCost bytes, and one byte for
	// each readsPerSentByte that were read for it. No congestion would limit that work.
	minCost          = 1 << 10
	readsPerSentByte = 16
	// An unavailable party counts as catching up for requesterIdleTimeout after each answer.
	requesterIdleTimeout = time.Second
)

// Load is the state of the live traffic, as the server's own consensus sees it.
type Load struct {
	// IsCongested is true while live messages queue.
	IsCongested bool
	// Unavailable are the peers that are unreachable, silent or not voting.
	Unavailable protocol.PartySet
	// EntryRate is the recent number of entries for each second of block time.
	EntryRate float64
}

func (l Load) getLowestRate() float64 {
	return min(minRate*max(l.EntryRate/minRateEntryRate, 1), maxRate)
}

// Budget divides one rate equally among the requesters that are being served. The
// rate doubles about once a second while it is the limit, and falls several times as
// fast while the link is congested.
//
// While two other parties are unavailable, a requester has no limit. Nothing is signed
// without it, so its catch-up is the live traffic. Two faulty parties cannot exempt themselves.
// If those two are catching up too, the quorum needs only one of the three, and a server cannot
// tell which. So the requester gets the rate divided by the number of them that are catching up.
type Budget struct {
	mutex sync.Mutex // guards the fields below
	load  Load
	rate  float64
	// fullAt holds when the bucket of each party is full again. The pending members share that of 0.
	fullAt [protocol.PartyCount + 1]time.Time
	// answeredAt holds the time of the last answer to each party.
	answeredAt [protocol.PartyCount + 1]time.Time
}

// SetLoad reports the state of the live traffic.
func (b *Budget) SetLoad(load Load) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.load, b.rate = load, max(b.rate, load.getLowestRate())
}

// WaitForTurn waits until requester may get an answer, of any size. So an occasional
// answer is never delayed.
func (b *Budget) WaitForTurn(ctx context.Context, requester protocol.PartyID) error {
	b.mutex.Lock()
	fullAt := b.fullAt[requester]
	b.mutex.Unlock()
	return wait.SleepUntil(ctx, fullAt.Add(-budgetBurst))
}

// ChargeAnswer charges requester for an answer of sentBytes, for which readBytes
// were read from the store.
func (b *Budget) ChargeAnswer(requester protocol.PartyID, sentBytes, readBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.answeredAt[requester] = now
	requesterCount := b.countRateShares(now, requester)
	if requesterCount == 0 {
		return
	}
	cost := float64(sentBytes)
	sendSeconds := cost * float64(requesterCount) / b.rate
	workSeconds := float64(max(readBytes/readsPerSentByte, minCost)) / minRate
	debt := max(b.fullAt[requester].Sub(now), 0) + time.Duration(max(sendSeconds, workSeconds)*float64(time.Second))
	b.fullAt[requester] = now.Add(debt)
	if b.load.IsCongested {
		b.rate = max(b.rate-8*cost, b.load.getLowestRate())
	} else if debt > budgetBurst && sendSeconds >= workSeconds {
		b.rate = min(b.rate+cost, maxRate)
	}
}

// countRateShares returns the divisor of the rate for requester, or 0 if it has no limit.
// It requires the mutex.
func (b *Budget) countRateShares(now time.Time, requester protocol.PartyID) (shareCount int) {
	others := b.load.Unavailable.Without(requester)
	switch {
	case !requester.IsValid() || others.Count() < protocol.MaxFaulty:
		for other, fullAt := range b.fullAt {
			if protocol.PartyID(other) == requester || fullAt.After(now) {
				shareCount++
			}
		}
	case others.Count() == protocol.MaxFaulty:
		for _, other := range others.ListMembers() {
			if now.Sub(b.answeredAt[other]) < requesterIdleTimeout {
				shareCount++
			}
		}
	}
	return shareCount
}

// getResponseBytes returns the size of a response whose size the server chooses: what
// the rate allows in one burst, so that one request at a time can use a fast path.
func (b *Budget) getResponseBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return min(max(int(b.rate*budgetBurst.Seconds()), minResponseBytes), maxResponseBytes)
}
