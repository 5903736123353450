package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// signalDeliveryTimeout is how long the end of a pipe waits for a signal. A terminal or a
// service manager signals the processes of a pipeline in turn, so the writer can exit first.
const signalDeliveryTimeout = 500 * time.Millisecond

// Input is a file that never reports io.EOF after its context has ended.
type Input struct {
	// IsRegular is false for a pipe, whose end does not show that its writer has finished.
	IsRegular bool

	ctx       context.Context
	file      *os.File
	hasEnded  bool
	stopWatch func() bool
}

// OpenInput opens path for reading. ctx must end with SIGINT and SIGTERM, which also end the
// writer of a pipe, so that the part before the signal is not taken for the whole input.
func OpenInput(ctx context.Context, path string) (*Input, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// A regular file has no deadline, and no read of it blocks.
	stopWatch := context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) })
	return &Input{IsRegular: info.Mode().IsRegular(), ctx: ctx, file: file, stopWatch: stopWatch}, nil
}

func (i *Input) Read(buffer []byte) (int, error) {
	count, err := i.file.Read(buffer)
	if errors.Is(err, io.EOF) && !i.IsRegular && !i.hasEnded {
		i.hasEnded = true
		select {
		case <-i.ctx.Done():
		case <-time.After(signalDeliveryTimeout):
		}
	}
	if i.ctx.Err() != nil {
		return 0, fmt.Errorf("interrupted before the end of %s: %w", i.file.Name(), i.ctx.Err())
	}
	return count, err
}

// Close closes the file.
func (i *Input) Close() error {
	i.stopWatch()
	return i.file.Close()
}
