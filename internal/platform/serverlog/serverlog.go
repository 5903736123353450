// Package serverlog gives a server a logger that never waits for its output. A blocked or
// closed standard error then costs log lines, and stops neither signing nor a shutdown.
package serverlog

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxQueuedBytes bounds the lines that are not written yet. A line may start below it and end above.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds the wait for the queued lines at exit.
	flushTimeout = time.Second
)

var droppedLineCount atomic.Uint64

// CountDroppedLines returns the number of log lines that this process could not write.
func CountDroppedLines() uint64 { return droppedLineCount.Load() }

// Start returns a JSON logger for standard error. The caller must call flush before it exits.
func Start(level slog.Leveler) (logger *slog.Logger, flush func()) {
	// The runtime otherwise ends the process at a write to a standard error that has no reader.
	signal.Ignore(syscall.SIGPIPE)
	queue := newLineQueue(os.Stderr, &droppedLineCount)
	return slog.New(slog.NewJSONHandler(queue, &slog.HandlerOptions{Level: level})), queue.flushLines
}

// lineQueue is an io.Writer that takes one line in each call, and passes it to output on its own goroutine.
type lineQueue struct {
	output       io.Writer
	droppedCount *atomic.Uint64
	// reportedCount is the part of droppedCount that the log has mentioned. It belongs to writeLines.
	reportedCount uint64

	mutex      sync.Mutex
	lines      [][]byte
	queuedSize int // includes the line that is being written
	// drained is nil while no goroutine runs writeLines, which closes it at its end.
	drained chan struct{}
}

func newLineQueue(output io.Writer, droppedCount *atomic.Uint64) *lineQueue {
	return &lineQueue{output: output, droppedCount: droppedCount}
}

func (q *lineQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedSize >= maxQueuedBytes {
		q.droppedCount.Add(1)
		return len(line), nil
	}
	q.lines, q.queuedSize = append(q.lines, bytes.Clone(line)), q.queuedSize+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

// takeLine releases the preceding line, which has writtenSize bytes. It returns nil if the queue is empty.
func (q *lineQueue) takeLine(writtenSize int) (line []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedSize -= writtenSize
	if len(q.lines) == 0 {
		close(q.drained)
		q.lines, q.drained = nil, nil
		return nil
	}
	line, q.lines[0], q.lines = q.lines[0], nil, q.lines[1:]
	return line
}

func (q *lineQueue) writeLines() {
	for line := q.takeLine(0); line != nil; line = q.takeLine(len(line)) {
		if _, err := q.output.Write(line); err != nil {
			q.droppedCount.Add(1)
			continue
		}
		if droppedCount := q.droppedCount.Load(); droppedCount > q.reportedCount {
			slog.New(slog.NewJSONHandler(q.output, nil)).Warn("dropped log lines, because standard error was blocked or failed",
				"line_count", droppedCount-q.reportedCount)
			q.reportedCount = droppedCount
		}
	}
}

// flushLines waits until the queued lines are written, or for flushTimeout.
func (q *lineQueue) flushLines() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}
