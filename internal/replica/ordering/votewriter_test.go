package ordering

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/test/assert"
)

// heldSync is an fsync that has started, and ends with the value that result receives.
type heldSync struct {
	file   *os.File
	result chan error
}

// writerFixture runs writeVotes in a synctest bubble, on a vote log whose fsyncs the test ends.
type writerFixture struct {
	Mesh
	t       *testing.T
	host    *Host
	stopped chan error

	mutex sync.Mutex
	syncs []heldSync
	// sent has the first byte of each message.
	sent []byte
}

func startWriter(t *testing.T) *writerFixture {
	directory := t.TempDir()
	log, _, err := OpenVoteLog(directory, slog.New(slog.DiscardHandler))
	assert.RequireNoError(t, err)
	f := &writerFixture{t: t, stopped: make(chan error, 1)}
	f.host = &Host{config: Config{Consensus: f}, voteLog: log, outputs: make(chan consensus.Output, maxPendingOutputs), syncSignal: make(chan struct{}, 1)}
	durabletest.SetSyncHook(t, directory, func(file *os.File) error {
		held := heldSync{file, make(chan error, 1)}
		f.mutex.Lock()
		f.syncs = append(f.syncs, held)
		f.mutex.Unlock()
		select {
		case err := <-held.result:
			return err
		case <-t.Context().Done():
			return context.Canceled
		}
	})
	go func() {
		err := f.host.writeVotes(t.Context())
		_ = log.Close() // It repeats the error of a failed fsync.
		f.stopped <- err
	}()
	return f
}

func (f *writerFixture) Send(_ protocol.PartySet, frame []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sent = append(f.sent, frame[0])
}

// queueOutput gives the writer the message label, and a record unless sequence is 0.
func (f *writerFixture) queueOutput(label byte, sequence uint64) {
	output := consensus.Output{Messages: []consensus.Outgoing{{Data: []byte{label}}}, Sequence: sequence}
	if sequence > 0 {
		output.Records = [][]byte{{label}}
	}
	f.host.outputs <- output
}

// expectState lets duration pass, and returns the fsyncs that have started.
func (f *writerFixture) expectState(duration time.Duration, syncCount int, sent string, durableSequence uint64) []heldSync {
	f.t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if sequence := f.host.durableSequence.Load(); len(f.syncs) != syncCount || string(f.sent) != sent || sequence != durableSequence {
		f.t.Fatalf("%d fsyncs have started, %q is sent and %d is durable, expected %d, %q and %d", len(f.syncs), f.sent, sequence, syncCount, sent, durableSequence)
	}
	return slices.Clone(f.syncs)
}

// startOverlap returns two running fsyncs, of the outputs b and c, and of d. An earlier one, of a, took 200 ms.
func (f *writerFixture) startOverlap() (first, second heldSync) {
	f.queueOutput('a', 1)
	f.expectState(200*time.Millisecond, 1, "", 0)[0].result <- nil
	f.expectState(0, 1, "a", 1)
	if len(f.host.syncSignal) == 0 {
		f.t.Error("the writer has not signalled the end of the fsync to the loop")
	}
	f.queueOutput('b', 2)
	f.expectState(0, 2, "a", 1)
	f.queueOutput('c', 0)
	f.queueOutput('d', 3)
	f.expectState(100*time.Millisecond, 2, "a", 1)
	syncs := f.expectState(minOverlapDelay, 3, "a", 1)
	if syncs[1].file == syncs[2].file {
		f.t.Error("two running fsyncs share a descriptor, so only one would see a failed write")
	}
	return syncs[1], syncs[2]
}

func TestOverlappingSyncReleasesOnlyItsOwnOutputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		first, second := f.startOverlap()
		f.queueOutput('e', 0)
		f.queueOutput('f', 4)
		f.expectState(time.Second, 3, "a", 1)
		first.result <- nil
		f.expectState(0, 4, "abc", 2)
		second.result <- nil
		f.expectState(0, 4, "abcde", 3)
	})
}

func TestLaterSyncReleasesNothingBeforeAnEarlierOneSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		first, second := f.startOverlap()
		second.result <- nil
		f.expectState(time.Second, 3, "a", 1)
		first.result <- durabletest.ErrPowerLost
		if err := <-f.stopped; !errors.Is(err, durabletest.ErrPowerLost) {
			t.Errorf("writeVotes returned %v, expected the error of the first fsync", err)
		}
		f.expectState(0, 3, "a", 1)
	})
}

// The failed write may be one of the earlier fsync's own.
func TestFailedLaterSyncFailsTheRunningEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		first, second := f.startOverlap()
		second.result <- durabletest.ErrPowerLost
		f.expectState(0, 3, "a", 1)
		first.result <- nil
		if err := <-f.stopped; !errors.Is(err, durabletest.ErrPowerLost) {
			t.Errorf("writeVotes returned %v, expected the error of the second fsync", err)
		}
		f.expectState(0, 3, "a", 1)
	})
}

func TestSyncDoesNotRelyOnARunningOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		f.queueOutput('a', 1)
		f.expectState(0, 1, "", 0)
		result := make(chan error)
		go func() { result <- f.host.voteLog.Sync() }()
		f.expectState(0, 2, "", 0)[1].result <- nil
		assert.RequireNoError(t, <-result)
	})
}
