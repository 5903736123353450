package parallel

import (
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestResultsAreOrderedAndBoundedUntilFailure(t *testing.T) {
	const failingResult = 500
	consumedCount, startedCount := 0, 0
	var endedCount atomic.Int64
	tasks := NewOrdered(func(result int) error {
		if result != consumedCount || startedCount-consumedCount > 2*runtime.GOMAXPROCS(0) {
			t.Errorf("result is %d with %d tasks started, expected %d", result, startedCount, consumedCount)
		}
		consumedCount++
		if result == failingResult {
			return io.EOF
		}
		return nil
	})
	for err := error(nil); err == nil; startedCount++ {
		result := startedCount
		err = tasks.StartTask(func() int {
			runtime.Gosched()
			endedCount.Add(1)
			return result
		})
	}
	if err := tasks.Wait(); !errors.Is(err, io.EOF) || consumedCount != failingResult+1 || endedCount.Load() != int64(startedCount) {
		t.Errorf("error is %v after %d results, and %d of %d tasks have ended", err, consumedCount, endedCount.Load(), startedCount)
	}
}
