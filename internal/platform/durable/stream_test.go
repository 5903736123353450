package durable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/purlane/custody/test/assert"
)

const testSegmentSize = 100

func openTestStream(t *testing.T, directory string, length int64) *Stream {
	stream, err := OpenStream(directory, Format{Magic: "TESTTEST", Version: 1}, testSegmentSize)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	assert.RequireNoError(t, stream.Truncate(length))
	return stream
}

func TestConcurrentReadsKeepFewFilesOpen(t *testing.T) {
	stream, data := openTestStream(t, t.TempDir(), 0), make([]byte, 3*maxOpenSegments*testSegmentSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	assert.RequireNoError(t, errors.Join(stream.Append(data[:150]), stream.Append(data[150:]), stream.Sync()))
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 500 {
				offset, size := random.Int64N(int64(len(data)-300)), random.Int64N(300)
				if actual, err := stream.Read(offset, size); err != nil || !bytes.Equal(actual, data[offset:offset+size]) {
					t.Errorf("%d bytes at offset %d differ, or have error %v", size, offset, err)
				}
			}
		})
	}
	readers.Wait()
	if count := stream.readers.Len() + len(stream.filled); count > maxOpenSegments {
		t.Errorf("%d segments are open, expected at most %d", count, maxOpenSegments)
	}
}

func TestAppendAfterTruncation(t *testing.T) {
	for _, length := range []int{0, 1, 99, 100, 101, 300, 350} {
		directory := t.TempDir()
		stream := openTestStream(t, directory, 0)
		assert.RequireNoError(t, errors.Join(stream.Append(bytes.Repeat([]byte("a"), 350)), stream.Close()))
		stream = openTestStream(t, directory, int64(length))
		assert.RequireNoError(t, stream.Append(bytes.Repeat([]byte("b"), 220)))
		expected := append(bytes.Repeat([]byte("a"), length), bytes.Repeat([]byte("b"), 220)...)
		if actual, err := stream.Read(0, stream.GetLength()); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("after truncation to %d the stream is %q with error %v", length, actual, err)
		}
	}
}

func TestMisplacedDataIsCorrupt(t *testing.T) {
	stream := openTestStream(t, t.TempDir(), 0)
	record := AppendChecksum(make([]byte, testSegmentSize-ChecksumSize), 0, 0)
	assert.RequireNoError(t, stream.Append(bytes.Repeat(record, 3)))
	assert.RequireNoError(t, os.Rename(stream.getSegmentPath(0), stream.getSegmentPath(2)))
	_, missingErr := stream.Read(0, 1)
	_, repeatedErr := stream.ReadChecked(testSegmentSize, testSegmentSize)
	_, renamedErr := stream.Read(2*testSegmentSize, 1)
	for i, err := range []error{missingErr, repeatedErr, renamedErr} {
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("read of segment %d returned %v, expected ErrCorrupt", i, err)
		}
	}
}
