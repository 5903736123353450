package admission

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/purlane/custody/test/assert"
)

// errInputEnded differs from io.ErrUnexpectedEOF, which the framer also returns for a malformed frame.
var errInputEnded = errors.New("input ended")

// FuzzConn sends arbitrary input. Each byte of schedule gives the size of the next write,
// and whether a permit or a delay follows it.
func FuzzConn(f *testing.F) {
	input := appendIntegerFrame(nil, http2.FrameWindowUpdate, 0, 100)
	for id := uint32(1); id < 10; id += 2 {
		input = appendFrame(input, http2.FrameHeaders, 0, id, []byte{0x83, 0x44, 0x02})
		input = appendFrame(input, http2.FrameContinuation, http2.FlagHeadersEndHeaders, id, []byte("/a\xbe"))
		input = appendFrame(input, http2.FrameData, http2.FlagDataPadded, id, []byte("\x01body\x00"))
	}
	input = appendIntegerFrame(input, http2.FrameRSTStream, 7, uint32(http2.ErrCodeCancel))
	f.Add(input, []byte{0x3f, 0x7f, 0xbf, 0xff})
	f.Add(appendFrame(input, http2.FrameGoAway, 0, 0, make([]byte, 8)), []byte{0xbf})
	f.Fuzz(func(t *testing.T, input, schedule []byte) {
		synctest.Test(t, func(t *testing.T) {
			forwardedBytes, answeredBytes := runSchedule(input, schedule)
			forwarded, answered := summarizeFrames(t, forwardedBytes), summarizeFrames(t, answeredBytes)
			sentSize, blockCounts := 0, map[uint32]int{}
			reader := newFrameReader(io.MultiReader(bytes.NewReader(input), iotest.ErrReader(errInputEnded)), testHeaderSize)
			frame, err := reader.readFrame()
			for ; err == nil; frame, err = reader.readFrame() {
				switch frame.Type {
				case http2.FrameData:
					sentSize += int(frame.Length)
				case http2.FrameHeaders:
					blockCounts[frame.StreamID]++
				}
			}
			for id, refusalCount := range answered.blockCounts {
				if refusalCount+forwarded.blockCounts[id] > blockCounts[id] {
					t.Errorf("stream %d has %d refusals and %d forwarded header blocks, of %d sent", id, refusalCount, forwarded.blockCounts[id], blockCounts[id])
				}
			}
			isValid := errors.Is(err, errInputEnded)
			if accounted := forwarded.dataSize + answered.credit; accounted > sentSize || isValid && accounted != sentSize {
				t.Errorf("of %d bytes of data, %d were forwarded and %d credited", sentSize, forwarded.dataSize, answered.credit)
			}
		})
	})
}

// runSchedule returns what the server reads after the preface, and what the caller reads.
func runSchedule(input, schedule []byte) (forwarded, answered []byte) {
	caller, socket := net.Pipe()
	conn := NewConn(socket, newTestOptions())
	var readers sync.WaitGroup
	readers.Go(func() { answered, _ = io.ReadAll(caller) })
	readers.Go(func() {
		forwarded, _ = io.ReadAll(conn)
		conn.CloseAndWait()
	})
	assert.RequireValue(conn.Write(appendFrame(nil, http2.FrameSettings, 0, 0, nil)))
	assert.RequireValue(io.WriteString(caller, http2.ClientPreface))
	for _, step := range schedule {
		size := min(int(step&0x3f), len(input))
		_, _ = caller.Write(input[:size]) // It fails after a connection error.
		input = input[size:]
		conn.options.Limiter.addPermits(int(step >> 6 & 1))
		time.Sleep(time.Duration(step>>7) * OverloadWait)
		synctest.Wait()
	}
	_, _ = caller.Write(input)
	time.Sleep(2 * RefusalAge)
	conn.CloseAndWait()
	readers.Wait()
	return forwarded[len(http2.ClientPreface):], answered
}

type frameSummary struct {
	blockCounts      map[uint32]int
	dataSize, credit int
}

// summarizeFrames requires whole frames, whose header blocks need no dynamic table.
func summarizeFrames(t *testing.T, frames []byte) frameSummary {
	summary := frameSummary{blockCounts: map[uint32]int{}}
	framer := http2.NewFramer(nil, bytes.NewReader(frames))
	framer.SetMaxReadFrameSize(MaxFrameSize)
	decoder := hpack.NewDecoder(0, func(hpack.HeaderField) {})
	for {
		frame, err := framer.ReadFrame()
		switch frame := frame.(type) {
		case *http2.HeadersFrame:
			summary.blockCounts[frame.StreamID]++
			_, err = decoder.Write(frame.HeaderBlockFragment())
		case *http2.ContinuationFrame:
			_, err = decoder.Write(frame.HeaderBlockFragment())
		case *http2.DataFrame:
			summary.dataSize += int(frame.Length)
		case *http2.WindowUpdateFrame:
			summary.credit += int(frame.Increment)
		}
		if errors.Is(err, io.EOF) {
			return summary
		}
		if _, isStreamErr := errors.AsType[http2.StreamError](err); !isStreamErr {
			assert.RequireNoError(t, err)
		}
	}
}
