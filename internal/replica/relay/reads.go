package relay

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
)

// The credits of an ordered envelope pay for prepaidReadCount reads of each position, over all its submissions: one
// for the entry, and one for a message that had to be fetched. Further reads are repeats, and wait for their account's rate.
// So do the bytes of messages beyond the size that the client has stated and paid for.
const (
	prepaidReadCount = 2
	// repeatedReadRate, in bytes a second, is a sixth of a link of 100 Mbit/s.
	repeatedReadRate  = 2 << 20
	repeatedReadBurst = 16 << 20
	// repeatedItemCost stands for an entry, its proof and the read of the store, in bytes.
	repeatedItemCost = 256
)

// readEntriesAtRate is readEntries for a job of KIND_READ.
func (j *job) readEntriesAtRate(evidence *wire.JobEvidence) ([][]byte, error) {
	itemCount := len(j.request.Positions)
	isPrepaid := j.submission.readCount.Add(int64(itemCount)) <= int64(prepaidReadCount*len(j.submission.indexes))
	limiter := j.coordinator.account.repeatedReads
	if !isPrepaid && limiter.WaitN(j.ctx, jobCost+itemCount*repeatedItemCost) != nil {
		return nil, context.Cause(j.ctx)
	}
	messages, err := j.readEntries(evidence)
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for _, message := range messages {
		byteCount += len(message)
	}
	if isPrepaid {
		byteCount = min(byteCount, int(-j.submission.prepaidByteCount.Add(-int64(byteCount))))
		if byteCount <= 0 {
			return messages, nil
		}
	}
	// The messages have been read, so they stay charged if the job ends during this wait.
	return messages, wait.SleepFor(j.ctx, limiter.ReserveN(time.Now(), byteCount).Delay())
}
