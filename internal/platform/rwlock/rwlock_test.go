package rwlock

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestReadersSeeOnlyCompleteWrites(t *testing.T) {
	const goroutineCount, iterationCount = 4, 2000
	var mutex Mutex
	var first, second int
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() {
			for range iterationCount {
				mutex.Lock()
				first++
				runtime.Gosched()
				second++
				mutex.Unlock()
			}
		})
		group.Go(func() {
			for range iterationCount {
				mutex.RLock()
				if first != second {
					t.Errorf("a reader saw the counts %d and %d, expected equal ones", first, second)
				}
				mutex.RUnlock()
			}
		})
	}
	group.Wait()
	if expected := goroutineCount * iterationCount; second != expected {
		t.Errorf("the writers counted to %d, expected %d", second, expected)
	}
}

func TestReadersShareTheLock(t *testing.T) {
	var mutex Mutex
	mutex.RLock()
	defer mutex.RUnlock()
	acquired := make(chan struct{})
	go func() {
		mutex.RLock()
		defer mutex.RUnlock()
		close(acquired)
	}()
	select {
	case <-acquired:
	case <-time.After(time.Minute):
		t.Error("the second reader waits for the first")
	}
}

// With sync.RWMutex the reader goes first in every trial. Here it does so only if the writer is preempted.
func TestWriterDoesNotWaitForReaderThatIsNotRunning(t *testing.T) {
	const trialCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	waitCount := 0
	for range trialCount {
		var mutex Mutex
		var reader sync.WaitGroup
		hasRead := false
		mutex.Lock()
		reader.Go(func() {
			mutex.RLock()
			defer mutex.RUnlock()
			hasRead = true
		})
		runtime.Gosched()
		mutex.Unlock()
		mutex.Lock()
		if hasRead {
			waitCount++
		}
		mutex.Unlock()
		reader.Wait()
	}
	if waitCount > trialCount/2 {
		t.Errorf("the writer waited for the reader in %d of %d trials, expected at most half", waitCount, trialCount)
	}
}
