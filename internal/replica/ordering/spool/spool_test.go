package spool

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func acceptAll(protocol.Digest, uint64) bool { return true }

// openSpool returns the not_after of each restored envelope.
func openSpool(directory string) (s *Spool, restored []uint64) {
	s = assert.RequireValue(Open(directory, slog.New(slog.DiscardHandler), 0))
	err := s.RestoreEnvelopes(acceptAll, func(envelope *protocol.Envelope) { restored = append(restored, envelope.NotAfterMS) })
	if err != nil {
		panic(err)
	}
	return s, restored
}

// writeEnvelopes writes envelopes with not_after 1 to count, eight to a segment.
func writeEnvelopes(t *testing.T, directory string, count int64, durableTimeMS uint64) {
	s, _ := openSpool(directory)
	body := make([]byte, segmentSize/8-protocol.EnvelopeHeaderSize)
	for i := range count {
		envelope := assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(i+1), body)))
		if err := s.Write([]*protocol.Envelope{envelope}, durableTimeMS); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
}

func requireRestored(t *testing.T, directory string, expected ...uint64) {
	s, restored := openSpool(directory)
	if err := s.Close(); err != nil || !slices.Equal(restored, expected) {
		t.Fatalf("restored %v with error %v, expected %v", restored, err, expected)
	}
}

func TestOnlyWhollyExpiredSegmentsAreDeleted(t *testing.T) {
	directory := t.TempDir()
	writeEnvelopes(t, directory, 17, 16)
	requireRestored(t, directory, 9, 10, 11, 12, 13, 14, 15, 16, 17)
}

func TestOpenDeletesExpiredSegments(t *testing.T) {
	directory := t.TempDir()
	writeEnvelopes(t, directory, 10, 0)
	if err := assert.RequireValue(Open(directory, slog.New(slog.DiscardHandler), 10)).Close(); err != nil {
		t.Fatal(err)
	}
	requireRestored(t, directory, 9, 10)
}

func TestOpenSyncsItsSegmentsConcurrently(t *testing.T) {
	directory := t.TempDir()
	writeEnvelopes(t, directory, 25, 0)
	count := durabletest.CountSerialSyncs(t, directory, func(t *testing.T, stopCounting func()) {
		s, restored := openSpool(directory)
		stopCounting()
		if err := s.Close(); err != nil || len(restored) != 25 || !slices.IsSorted(restored) {
			t.Errorf("restored %v with error %v, expected 25 envelopes in order", restored, err)
		}
	})
	if count != 2 {
		t.Errorf("the start waited for %d syncs in series, expected the 2 of the new segment", count)
	}
}

func TestLargeSpoolIsRestoredInBoundedMemory(t *testing.T) {
	const preloadedCount = 8 * maxPreloadBytes / segmentSize
	directory := t.TempDir()
	writeEnvelopes(t, directory, preloadedCount+9, 0)
	s := assert.RequireValue(Open(directory, slog.New(slog.DiscardHandler), 0))
	if err := s.Close(); err != nil || len(s.preloaded) != preloadedCount {
		t.Fatalf("Open holds %d records with error %v, expected %d", len(s.preloaded), err, preloadedCount)
	}
	var expected []uint64
	for index := range uint64(preloadedCount + 9) {
		expected = append(expected, index+1)
	}
	requireRestored(t, directory, expected...)
}

func TestCorruptSegmentIsDiscarded(t *testing.T) {
	directory := t.TempDir()
	writeEnvelopes(t, directory, 9, 0)
	path := filepath.Join(directory, "000000000000")
	data := assert.RequireValue(os.ReadFile(path))
	data[1000] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	requireRestored(t, directory, 9)
}

// The corruption stands for a read error that ends. No peer may hold the envelopes of a finalized block.
func TestCorruptSegmentIsKeptUntilItsEnvelopesHaveExpired(t *testing.T) {
	directory := t.TempDir()
	path, envelope := filepath.Join(directory, "000000000000"), buildEnvelope(time.Now().Add(protocol.MaxEnvelopeLifetime).UnixMilli())
	s, _ := openSpool(directory)
	assert.RequireNoError(t, errors.Join(s.Write([]*protocol.Envelope{envelope}, 0), s.Close()))
	intact := assert.RequireValue(os.ReadFile(path))
	openWithCorruption := func(durableTimeMS uint64) (statErr error) {
		assert.RequireNoError(t, os.WriteFile(path, make([]byte, len(intact)), 0o600))
		assert.RequireNoError(t, assert.RequireValue(Open(directory, slog.New(slog.DiscardHandler), durableTimeMS)).Close())
		_, statErr = os.Stat(path)
		return statErr
	}
	assert.RequireNoError(t, openWithCorruption(envelope.NotAfterMS))
	assert.RequireNoError(t, os.WriteFile(path, intact, 0o600))
	requireRestored(t, directory, envelope.NotAfterMS)
	if err := openWithCorruption(uint64(time.Now().Add(10 * time.Minute).UnixMilli())); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the expired segment has error %v, expected os.ErrNotExist", err)
	}
}

func buildEnvelope(notAfterMS int64) *protocol.Envelope {
	return assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(notAfterMS), []byte("body"))))
}

func TestOnlyNeededEnvelopesAreDecoded(t *testing.T) {
	directory := t.TempDir()
	applied, needed := buildEnvelope(2), buildEnvelope(1)
	applied.Frame = []byte("decoding this frame fails")
	s, _ := openSpool(directory)
	if err := errors.Join(s.Write([]*protocol.Envelope{applied, needed}, 0), s.Close()); err != nil {
		t.Fatal(err)
	}
	isNeeded := func(digest protocol.Digest, notAfterMS uint64) bool {
		return digest == needed.Digest && notAfterMS == needed.NotAfterMS
	}
	var restored []protocol.Digest
	s = assert.RequireValue(Open(directory, slog.New(slog.DiscardHandler), 0))
	err := s.RestoreEnvelopes(isNeeded, func(envelope *protocol.Envelope) {
		restored = append(restored, envelope.Digest)
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Close(); err != nil || !slices.Equal(restored, []protocol.Digest{needed.Digest}) {
		t.Fatalf("restored %v with error %v, expected only %v", restored, err, needed.Digest)
	}
}

func TestVersion1RecordsAreRestored(t *testing.T) {
	directory := t.TempDir()
	log, _, err := durable.OpenRecordLog(filepath.Join(directory, "000000000000"))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(log.Append(buildEnvelope(7).Bytes), log.Sync(), log.Close()); err != nil {
		t.Fatal(err)
	}
	requireRestored(t, directory, 7)
}

func TestSpoolContinuesAfterItsDirectoryIsDeleted(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "spool")
	writeEnvelopes(t, directory, 9, 0)
	s, _ := openSpool(directory)
	next := <-s.next // The next segment is complete, so nothing writes during the deletion.
	s.next <- next
	assert.RequireNoError(t, os.RemoveAll(directory))
	body := make([]byte, segmentSize/8-protocol.EnvelopeHeaderSize)
	var expected []uint64
	for notAfterMS := uint64(100); notAfterMS < 120; notAfterMS++ {
		envelope := assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(int64(notAfterMS)), body)))
		assert.RequireNoError(t, s.Write([]*protocol.Envelope{envelope}, 50))
		expected = append(expected, notAfterMS)
	}
	assert.RequireNoError(t, s.Close())
	requireRestored(t, directory, expected...)
}

func TestBatchOfSeveralWritesIsRestored(t *testing.T) {
	directory := t.TempDir()
	s, _ := openSpool(directory)
	var envelopes []*protocol.Envelope
	var expected []uint64
	for i, size := range []int{1, 100, minWriteSize, minWriteSize / 2, 10, minWriteSize / 2, 1} {
		envelopes = append(envelopes, assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(int64(i+1)), make([]byte, size)))))
		expected = append(expected, uint64(i+1))
	}
	if err := errors.Join(s.Write(envelopes, 0), s.Close()); err != nil {
		t.Fatal(err)
	}
	requireRestored(t, directory, expected...)
}
