package largelog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/test/polling"
)

// SendOldRequests sends rate requests a second for random ones of the first
// requestCount of the workload. Half are retries, which must get their first
// index, and half have another message, which must be refused.
func (w Workload) SendOldRequests(ctx context.Context, sdk *client.Client, requestCount uint64, rate int, duration time.Duration) (*polling.Summary, error) {
	first, _ := w.BuildRequest(0)
	firstReceipt, err := sdk.Sign(ctx, first)
	if err != nil {
		return nil, err
	}
	senders := make([]polling.PollFunc, rate)
	for i := range senders {
		senders[i] = func(ctx context.Context) []string {
			number, isConflict := rand.Uint64N(requestCount), i%2 == 1
			request, _ := w.BuildRequest(number)
			if isConflict {
				request.Message = []byte("another message")
			}
			signed, err := sdk.Sign(ctx, request)
			if isConflict && err != nil && client.AsError(err).Code == client.CodeRequestIDConflict {
				return nil
			}
			if !isConflict && err == nil && signed.Proof.Index == firstReceipt.Proof.Index+number {
				return nil
			}
			return []string{fmt.Sprintf("conflict: %t, error: %v", isConflict, err)}
		}
	}
	return polling.Run(ctx, senders, time.Second, duration), nil
}
