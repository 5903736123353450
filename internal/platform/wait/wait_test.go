package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsAtDeadlineOrWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		startedAt := time.Now()
		for _, step := range []struct {
			deadline, expectedElapsed time.Duration
			expectedErr               error
		}{
			{-time.Second, 0, nil},
			{time.Second, time.Second, nil},
			{time.Hour, 3 * time.Second, context.DeadlineExceeded},
			{0, 3 * time.Second, context.DeadlineExceeded},
		} {
			err := SleepUntil(ctx, startedAt.Add(step.deadline))
			if elapsed := time.Since(startedAt); elapsed != step.expectedElapsed || !errors.Is(err, step.expectedErr) {
				t.Errorf("got %s and error %v, expected %+v", elapsed, err, step)
			}
		}
	})
}

func TestSignalsMerge(t *testing.T) {
	channel := make(chan struct{}, 1)
	SendSignal(channel)
	SendSignal(channel)
	if len(channel) != 1 {
		t.Errorf("got %d pending signals, expected 1", len(channel))
	}
}
