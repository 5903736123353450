package checkpoint

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// cosignInNewProcess returns the timestamp of size in seconds after the start of a bubble's
// clock, which is the same for each bubble.
func cosignInNewProcess(t *testing.T, dataDirectory string, size uint64, clockLead time.Duration) (timestamp int64) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		time.Sleep(clockLead)
		collector, sender := openTestCollector(t, dataDirectory)
		cosignHead(collector, size)
		timestamp = sender.takeTimestamps(t)[size] - start.Unix()
	})
	return timestamp
}

func TestLargerTreeGetsNoEarlierTimeAfterARestart(t *testing.T) {
	// Peers would ignore a timestamp that is an hour ahead.
	for clockLead, expected := range map[time.Duration]int64{4 * time.Second: 4, time.Hour: 0} {
		directory := t.TempDir()
		cosignInNewProcess(t, directory, 5, clockLead)
		if actual := cosignInNewProcess(t, directory, 9, 0); actual != expected {
			t.Errorf("the timestamp after a step of %s is %d, expected %d", clockLead, actual, expected)
		}
	}
}

func TestCorruptTimestampBoundIsReplaced(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, timestampBoundFileName), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	cosignInNewProcess(t, directory, 5, 4*time.Second)
	if actual := cosignInNewProcess(t, directory, 9, 0); actual != 4 {
		t.Errorf("the timestamp is %d, expected 4", actual)
	}
}

func TestTimestampBoundIsSavedOneSecondInAdvance(t *testing.T) {
	for clockLead, expectedLead := range map[time.Duration]int64{0: 1, 6 * time.Second: 4, time.Hour: 1} {
		directory := t.TempDir()
		cosignInNewProcess(t, directory, 5, clockLead)
		synctest.Test(t, func(t *testing.T) {
			collector, _ := openTestCollector(t, directory)
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			defer cancel()
			if err := collector.config.TimestampBound.Run(ctx); err != nil {
				t.Fatal(err)
			}
			next, _ := openTestCollector(t, directory)
			if actual := int64(next.lastTimestamp) - time.Now().Unix(); actual != expectedLead {
				t.Errorf("the bound after a step of %s is %d s ahead, expected %d s", clockLead, actual, expectedLead)
			}
		})
	}
}

func TestFailedWriteOfTimestampBoundPreventsCosigning(t *testing.T) {
	collector, sender := newTestCollector(t)
	if err := collector.config.TimestampBound.Close(); err != nil {
		t.Fatal(err)
	}
	cosignHead(collector, 5)
	if timestamps := sender.takeTimestamps(t); len(timestamps) > 0 {
		t.Errorf("the collector sent the timestamps %v, expected none", timestamps)
	}
	if collector.config.TimestampBound.Run(t.Context()) == nil {
		t.Error("Run returned nil, expected the error of the write")
	}
}

func TestFullTimestampLogIsReplaced(t *testing.T) {
	directory := t.TempDir()
	collector, _ := openTestCollector(t, directory)
	bound := collector.config.TimestampBound
	if err := bound.log.Append(make([]byte, maxTimestampLogBytes)); err != nil {
		t.Fatal(err)
	}
	cosignHead(collector, 5)
	next, _ := openTestCollector(t, directory)
	if size := bound.log.Size(); size >= maxTimestampLogBytes || next.lastTimestamp != collector.lastTimestamp {
		t.Errorf("the log has %d bytes and the bound %d, expected one record with %d", size, next.lastTimestamp, collector.lastTimestamp)
	}
}

func TestSlowWriteOfTimestampBoundDelaysNoOtherCall(t *testing.T) {
	const timeout = time.Minute
	collector, _ := newTestCollector(t)
	collector.AddHead(5, getRoot(5))
	// A running write holds this mutex.
	bound := collector.config.TimestampBound
	bound.mutex.Lock()
	var cosigner sync.WaitGroup
	defer cosigner.Wait()
	defer bound.mutex.Unlock()
	cosigner.Go(func() { collector.Cosign(5) })
	for !isInsideFunction("saveTimestamp") {
		time.Sleep(time.Millisecond)
	}

	finished := make(chan struct{})
	go func() {
		defer close(finished)
		collector.AddHead(9, getRoot(9))
		receiveFrom(collector, 9, 2, 3, 4, 5, 6)
	}()
	select {
	case <-finished:
		expectCosignedSize(t, collector, 9)
	case <-time.After(timeout):
		t.Errorf("AddHead and Receive have waited for the write for %s", timeout)
	}
}

// isInsideFunction reports whether the stack of any goroutine has the function.
func isInsideFunction(name string) bool {
	stacks := make([]byte, 1<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(name+"("))
}
