package chain_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var (
	identities = protocoltest.NewCluster("example.com/chain")
	blockTime  = time.UnixMilli(1_800_000_000_000)
)

// fixture is a running chain on a real store. Its channels record the callbacks.
type fixture struct {
	*chain.Chain
	store    *storage.Store
	machine  *state.Machine
	applied  chan chain.AppliedBlock
	cosigned chan uint64
	durable  chan uint64
	result   chan error
	cancel   context.CancelFunc
	stop     func()
	// lastDigest and lastVersion are those of the parent of the next appended block.
	lastDigest  protocol.Digest
	lastVersion uint8
}

func startChain(t *testing.T, directory string) *fixture {
	return startChainInEpoch(t, directory, identities.Genesis)
}

func startChainInEpoch(t *testing.T, directory string, membership *protocol.Membership) *fixture {
	return startChainOnStore(t, assert.RequireValue(storage.Open(directory, slog.New(slog.DiscardHandler), nil)), membership)
}

func startChainOnStore(t *testing.T, store *storage.Store, membership *protocol.Membership) *fixture {
	f := &fixture{
		store:   store,
		applied: make(chan chain.AppliedBlock, 64), cosigned: make(chan uint64, 64), durable: make(chan uint64, 128), result: make(chan error, 1),
	}
	machine, last, err := chain.RestoreMachine(identities.Genesis, f.store, func(block chain.AppliedBlock) { f.applied <- block })
	if err != nil {
		t.Fatal(err)
	}
	discard := prometheus.ObserverFunc(func(float64) {})
	f.machine, f.Chain = machine, chain.New(chain.Config{
		Store: f.store, Machine: machine, Membership: membership, ApplySeconds: discard, SyncSeconds: discard,
		OnApplied: func(block chain.AppliedBlock) { f.applied <- block },
		OnDurable: func(block *protocol.Block) { f.durable <- block.Height },
		Cosign:    func(size uint64) { f.cosigned <- size },
	}, last.Block)
	ctx, cancel := context.WithCancel(t.Context())
	f.cancel = cancel
	go func() { f.result <- f.Run(ctx); close(f.result) }()
	f.stop = sync.OnceFunc(func() { cancel(); _ = errors.Join(<-f.result, f.store.Close()) })
	t.Cleanup(f.stop)
	return f
}

// appendBlock appends a block with one approved proposal, which yields one entry.
func (f *fixture) appendBlock(height uint64) {
	name := fmt.Sprint("submitter-", height)
	f.appendOperation(height, governance.AddSubmitter(name, protocoltest.GetPublicKey(protocoltest.DeriveKey(name))))
}

func (f *fixture) appendOperation(height uint64, operation governance.Operation) {
	f.appendBody(height, protocol.KindGovernance, approveOperation(operation))
}

// approveOperation returns the body of a governance envelope with five approvals.
func approveOperation(operation governance.Operation) []byte {
	proposal := assert.RequireValue(governance.NewProposalAt(identities.Genesis, blockTime, blockTime.Add(time.Hour), operation))
	var approvals []governance.Approval
	for _, party := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		approvals = append(approvals, proposal.Approve(party, identities.Secrets(party).OperatorKey))
	}
	return governance.MarshalBody(proposal, approvals)
}

func (f *fixture) appendBody(height uint64, kind protocol.EnvelopeKind, body []byte) {
	data := protocol.WrapBody(kind, blockTime.Add(time.Second), body)
	envelope := assert.RequireValue(protocol.ParseEnvelope(data))
	f.lastVersion = max(f.lastVersion, protocol.MinProposedBlockVersion, governance.GetActivatedVersion(identities.Genesis, envelope))
	block := &protocol.Block{
		Version: f.lastVersion, Height: height, Parent: f.lastDigest, TimestampMS: uint64(blockTime.UnixMilli()),
		Envelopes: []protocol.EnvelopeRef{{Digest: envelope.Digest, Origin: 1, Size: uint32(len(data))}},
	}
	f.lastDigest = block.ComputeDigest()
	f.Append(protocol.FinalizedBlock{Block: block}, []*state.Prepared{f.machine.Prepare(envelope)})
}

func (f *fixture) waitUntilDurable(t *testing.T, height uint64) {
	for durableHeight := uint64(0); durableHeight < height; {
		select {
		case durableHeight = <-f.durable:
		case err := <-f.result:
			t.Fatalf("chain stopped: %v", err)
		}
	}
}

func TestEachBlockIsObservedAndCosignedInOrder(t *testing.T) {
	f := startChain(t, t.TempDir())
	f.SetCosigning(true)
	for height := range uint64(10) {
		f.appendBlock(height + 1)
	}
	f.waitUntilDurable(t, 10)
	var applied chain.AppliedBlock
	for height := range uint64(10) {
		applied = <-f.applied
		if applied.Head.Height != height+1 || applied.Outcomes[0].Indexes[0] != applied.Head.Size-1 {
			t.Fatalf("block %d has head %+v and outcome %+v", height+1, applied.Head, applied.Outcomes[0])
		}
	}
	var sizes []uint64
	for range len(f.cosigned) {
		sizes = append(sizes, <-f.cosigned)
	}
	if !slices.IsSorted(sizes) || slices.Max(sizes) != applied.Head.Size {
		t.Fatalf("cosigned sizes %v, expected ascending ones up to %d", sizes, applied.Head.Size)
	}
}

func TestOnlyTheLastHeadIsCosignedAfterCatchUpAndRestart(t *testing.T) {
	directory := t.TempDir()
	f := startChain(t, directory)
	f.appendBlock(1)
	f.appendBlock(2)
	f.waitUntilDurable(t, 2)
	size := f.store.GetSize()
	checkCosigning := func(f *fixture) {
		if len(f.cosigned) > 0 {
			t.Fatal("cosigned while cosigning was disabled")
		}
		f.SetCosigning(true)
		if cosigned := <-f.cosigned; cosigned != size || f.GetLastBlock().Height != 2 {
			t.Fatalf("cosigned size %d at height %d, expected size %d at height 2", cosigned, f.GetLastBlock().Height, size)
		}
	}
	checkCosigning(f)
	f.stop()
	restarted := startChain(t, directory)
	restarted.waitUntilDurable(t, 2)
	checkCosigning(restarted)
	if len(restarted.applied) != 2 {
		t.Fatalf("the restart reported %d replayed blocks, expected 2", len(restarted.applied))
	}
	for range 2 {
		if first, replayed := <-f.applied, <-restarted.applied; replayed.Head != first.Head || replayed.Outcomes[0].Indexes[0] != first.Outcomes[0].Indexes[0] {
			t.Errorf("the replay of block %d has another tree head or outcome", first.Block.Height)
		}
	}
}

func TestFailedWriteStopsTheChainBeforeApply(t *testing.T) {
	f := startChain(t, t.TempDir())
	f.SetCosigning(true)
	f.appendBlock(2)
	if err := <-f.result; err == nil || !strings.Contains(err.Error(), "expected 1") {
		t.Fatalf("Run returned %v, expected a height mismatch", err)
	}
	if len(f.applied)+len(f.cosigned) > 0 {
		t.Fatal("a block that was not stored was applied or cosigned")
	}
}

// The next epoch's chain continues from the machine, so a block that the machine has
// sequenced must be reported even if the chain stops first.
func TestSequencingRunsAheadAndEverySequencedBlockIsReported(t *testing.T) {
	f := startChain(t, t.TempDir())
	lastHeight := uint64(cap(f.applied) + 10)
	for height := range lastHeight {
		f.appendBlock(height + 1)
	}
	for f.store.GetHeight() < lastHeight { // OnApplied is blocked meanwhile.
		time.Sleep(time.Millisecond)
	}
	var stopping sync.WaitGroup
	stopping.Go(f.stop)
	for height := range lastHeight {
		if applied := <-f.applied; applied.Head.Height != height+1 || applied.Outcomes[0].Indexes[0] != applied.Head.Size-1 {
			t.Fatalf("block %d has head %+v and outcome %+v", height+1, applied.Head, applied.Outcomes[0])
		}
	}
	stopping.Wait()
	if height := f.GetLastBlock().Height; height != lastHeight {
		t.Fatalf("the last block is %d, expected %d", height, lastHeight)
	}
}
