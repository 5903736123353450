package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/purlane/custody/test/assert"
)

// openPipe returns an input that has one line so far.
func openPipe(ctx context.Context, t *testing.T) (input *Input, writer *os.File) {
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	input = assert.RequireValue(OpenInput(ctx, fmt.Sprint("/dev/fd/", reader.Fd())))
	t.Cleanup(func() { _, _, _ = input.Close(), reader.Close(), writer.Close() })
	assert.RequireValue(writer.WriteString("line\n"))
	return input, writer
}

// lateContext ends when a reader starts to wait for it.
type lateContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c lateContext) Done() <-chan struct{} {
	c.cancel()
	return c.Context.Done()
}

func TestInterruptedPipeHasNoEnd(t *testing.T) {
	for name, interrupt := range map[string]func(input *Input, writer *os.File, cancel context.CancelFunc){
		"signal before EOF": func(_ *Input, writer *os.File, cancel context.CancelFunc) {
			cancel()
			_ = writer.Close()
		},
		"signal after EOF": func(input *Input, writer *os.File, cancel context.CancelFunc) {
			input.ctx = lateContext{input.ctx, cancel}
			_ = writer.Close()
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		input, writer := openPipe(ctx, t)
		interrupt(input, writer, cancel)
		if _, err := io.ReadAll(input); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error is %v, expected context.Canceled", name, err)
		}
	}
}

func TestCompletePipeEnds(t *testing.T) {
	input, writer := openPipe(t.Context(), t)
	assert.RequireNoError(t, writer.Close())
	if text, err := io.ReadAll(input); string(text) != "line\n" || err != nil || input.IsRegular {
		t.Errorf("text is %q, the error %v and IsRegular %t, expected one line of a pipe", text, err, input.IsRegular)
	}
}
