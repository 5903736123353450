package serverlog

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// faultyOutput blocks until unblocked is closed, and then fails failureCount times.
type faultyOutput struct {
	unblocked    chan struct{}
	failureCount int
	written      bytes.Buffer
}

func (o *faultyOutput) Write(line []byte) (int, error) {
	<-o.unblocked
	if o.failureCount > 0 {
		o.failureCount--
		return 0, syscall.EPIPE
	}
	return o.written.Write(line)
}

func TestBlockedOutputDelaysNoWriterAndBoundsTheFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, excessCount = 1024, 7
		output := &faultyOutput{unblocked: make(chan struct{})}
		queue := newLineQueue(output, new(atomic.Uint64))
		var expected strings.Builder
		for index := range maxQueuedBytes/lineSize + excessCount {
			line := fmt.Sprintf("%0*d\n", lineSize-1, index)
			fmt.Fprint(queue, line)
			if 0 < index && index < maxQueuedBytes/lineSize {
				expected.WriteString(line)
			}
		}
		startTime := time.Now()
		queue.flushLines()
		if elapsed, count := time.Since(startTime), queue.droppedCount.Load(); elapsed != flushTimeout || count != excessCount {
			t.Errorf("the flush took %s after %d dropped lines, expected %s and %d", elapsed, count, flushTimeout, excessCount)
		}
		close(output.unblocked)
		queue.flushLines()
		_, laterLines, _ := strings.Cut(output.written.String(), fmt.Sprintf(`"line_count":%d}`+"\n", excessCount))
		if laterLines != expected.String() {
			t.Errorf("the report of the dropped lines precedes %d bytes, expected the other %d queued bytes in order", len(laterLines), expected.Len())
		}
	})
}

func TestFailedWritesAreCountedAndReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &faultyOutput{unblocked: make(chan struct{}), failureCount: 2}
		close(output.unblocked)
		queue := newLineQueue(output, new(atomic.Uint64))
		for index := range 4 {
			fmt.Fprintf(queue, "line %d\n", index)
			queue.flushLines()
		}
		lines := strings.Split(output.written.String(), "\n")
		if len(lines) != 4 || lines[0] != "line 2" || !strings.Contains(lines[1], `"line_count":2}`) || lines[2] != "line 3" {
			t.Errorf("output is %q, expected line 2, a report of 2 dropped lines, and line 3", lines)
		}
	})
}
