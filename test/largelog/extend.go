// Package largelog gives a stopped development cluster a long history, far
// faster than the cluster could order it. The production state machine and store
// apply blocks of signed envelopes, each block with a real finalization.
package largelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

// Options describe the history that ExtendLog appends.
type Options struct {
	Workload
	// The requests have the numbers from FirstNumber onwards.
	FirstNumber, RequestCount              uint64
	RequestsPerEnvelope, EnvelopesPerBlock uint64
	// RequestsPerMillisecond, unless 0, is the load in block time, which decides when snapshots are due.
	RequestsPerMillisecond uint64
	// EmptyBlockCount blocks without envelopes follow the requests.
	EmptyBlockCount uint64
	// DiscardsMessages removes the old blocks as it goes, which halves the store.
	DiscardsMessages bool
	// Party, unless 0, is the only party whose data directory is used and changed.
	// Equal stores get equal histories, so each machine can extend its own.
	Party  protocol.PartyID
	Logger *slog.Logger
}

const (
	// certificateInterval is the distance between the empty or discarded blocks that
	// have their own finalization. The others are finalized by a descendant.
	certificateInterval = 64
	// requestsPerMillisecond advances the time of the blocks more slowly than they are built.
	requestsPerMillisecond = 4096
	discardInterval        = 10 * time.Second
)

// distinctLog skips the lookups of request IDs, which are distinct by construction.
type distinctLog struct{ *storage.Store }

func (distinctLog) ProbeRequests([][]byte) *storage.Probe { return nil }

func (distinctLog) ResolveProbe(*storage.Probe) ([]storage.Match, error) { return nil, nil }

type extender struct {
	Options
	replicas []*config.Replica
	gateway  *config.Gateway
	store    *storage.Store
	machine  *state.Machine
}

// pendingBlock passes through the stages of an extender.
type pendingBlock struct {
	block     protocol.Block
	envelopes []*state.Prepared
	isLast    bool
	// prepared has the result of filling in the envelopes.
	prepared chan error
}

func loadReplicas(directory string) (replicas []*config.Replica, err error) {
	for _, id := range protocol.AllParties.ListMembers() {
		loaded, err := config.LoadReplica(setup.GetConfigPath(filepath.Join(directory, id.String()), "replica"))
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, loaded)
	}
	return replicas, nil
}

// ExtendLog appends to the longest store of the stopped cluster in directory,
// and then gives it to all parties.
func ExtendLog(ctx context.Context, directory string, options Options) (err error) {
	e := &extender{Options: options}
	e.Logger = cmp.Or(e.Logger, slog.New(slog.DiscardHandler))
	if e.replicas, err = loadReplicas(directory); err != nil {
		return err
	}
	if e.gateway, err = config.LoadGateway(setup.GetConfigPath(filepath.Join(directory, "gateway"), "gateway")); err != nil {
		return err
	}
	changed := e.replicas
	if e.Party != 0 {
		changed = e.replicas[e.Party-1 : e.Party]
	}
	source, err := findLongestStore(changed)
	if err != nil {
		return err
	}
	if e.store, err = storage.Open(source, e.Logger, nil); err != nil {
		return err
	}
	if e.DiscardsMessages {
		e.EmptyBlockCount += ArchivableBlockCount
	}
	if err := errors.Join(e.appendBlocks(ctx, source), e.store.Close()); err != nil {
		return err
	}
	if e.DiscardsMessages {
		if _, err := discardMessages(source, e.store.ListSnapshots()); err != nil {
			return err
		}
	}
	return cloneStore(changed, source)
}

func (e *extender) appendBlocks(ctx context.Context, storeDirectory string) error {
	genesis := e.replicas[0].Membership
	restored, last, err := chain.RestoreMachine(genesis, e.store, func(chain.AppliedBlock) {})
	if err != nil {
		return err
	}
	if e.machine, err = state.New(genesis, distinctLog{e.store}, restored.MarshalSnapshot()); err != nil {
		return err
	}
	stages, ctx := errgroup.WithContext(ctx)
	planned, stored := make(chan *pendingBlock, 2*runtime.GOMAXPROCS(0)), make(chan *pendingBlock, 4)
	stages.Go(func() error { return e.planBlocks(ctx, last.Block.TimestampMS, planned) })
	stages.Go(func() error { return e.storeBlocks(ctx, last.Block, planned, stored) })
	discarding, stopDiscarding := context.WithCancel(ctx)
	stages.Go(func() error {
		defer stopDiscarding()
		return e.applyBlocks(stored)
	})
	stages.Go(func() (err error) {
		for e.DiscardsMessages && err == nil && wait.SleepFor(discarding, discardInterval) == nil {
			_, err = discardMessages(storeDirectory, e.store.ListSnapshots())
		}
		return err
	})
	if err := stages.Wait(); err != nil {
		return err
	}
	size, root := e.store.GetTreeHead()
	e.Logger.Info("extended the log", "height", e.store.GetHeight(), "tree_size", size, "root", fmt.Sprintf("%x", root))
	return nil
}

func sendBlock(ctx context.Context, destination chan<- *pendingBlock, next *pendingBlock) error {
	select {
	case destination <- next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *extender) planBlocks(ctx context.Context, parentTimeMS uint64, planned chan<- *pendingBlock) error {
	defer close(planned)
	requestsPerBlock := e.RequestsPerEnvelope * e.EnvelopesPerBlock
	blockCount := (e.RequestCount+requestsPerBlock-1)/requestsPerBlock + e.EmptyBlockCount
	for i := range blockCount {
		timestampMS := parentTimeMS + min(i*requestsPerBlock, e.RequestCount)/cmp.Or(e.RequestsPerMillisecond, requestsPerMillisecond)
		next := &pendingBlock{block: protocol.Block{TimestampMS: timestampMS}, isLast: i == blockCount-1, prepared: make(chan error, 1)}
		go func() {
			next.prepared <- e.prepareEnvelopes(next, e.FirstNumber+i*requestsPerBlock, e.FirstNumber+min((i+1)*requestsPerBlock, e.RequestCount))
		}()
		if err := sendBlock(ctx, planned, next); err != nil {
			return err
		}
	}
	return nil
}

func (e *extender) prepareEnvelopes(next *pendingBlock, begin, end uint64) error {
	clusterID := e.replicas[0].Membership.ClusterID()
	for ; begin < end; begin += e.RequestsPerEnvelope {
		var requests []protocoltest.SaltedRequest
		for number := begin; number < min(begin+e.RequestsPerEnvelope, end); number++ {
			request, salt := e.BuildRequest(number)
			requests = append(requests, protocoltest.SaltedRequest{ID: request.RequestID, KeyID: request.KeyID, Salt: salt, Message: request.Message})
		}
		envelope, err := protocol.ParseEnvelope(e.signEnvelope(clusterID, time.UnixMilli(int64(next.block.TimestampMS)), requests))
		if err != nil {
			return err
		}
		next.envelopes = append(next.envelopes, e.machine.Prepare(envelope))
		next.block.Envelopes = append(next.block.Envelopes, protocol.EnvelopeRef{Digest: envelope.Digest, Origin: 1, Size: uint32(len(envelope.Bytes))})
	}
	return nil
}

func (e *extender) signEnvelope(clusterID protocol.Digest, notAfter time.Time, requests []protocoltest.SaltedRequest) []byte {
	if !e.HasPrivatePayouts {
		return protocoltest.SignSaltedRequests(clusterID, notAfter, e.gateway.SubmitterID, e.gateway.SubmitterKey, requests)
	}
	builder := protocol.NewEnvelopeBuilder(e.gateway.SubmitterID)
	builder.PackPrivatePayouts()
	for _, request := range requests {
		builder.AddRequest(request.ID, request.KeyID, request.Message)
	}
	return builder.Sign(clusterID, notAfter, e.gateway.SubmitterKey)
}

func (e *extender) storeBlocks(ctx context.Context, parent *protocol.Block, planned <-chan *pendingBlock, stored chan<- *pendingBlock) error {
	defer close(stored)
	clusterID := e.replicas[0].Membership.ClusterID()
	for next := range planned {
		if err := <-next.prepared; err != nil {
			return err
		}
		block := &next.block
		block.Version, block.Height, block.View, block.ParentView, block.Parent = parent.Version, parent.Height+1, parent.View+1, parent.View, parent.ComputeDigest()
		var encoded [][]byte
		for _, prepared := range next.envelopes {
			encoded = append(encoded, prepared.Envelope.Frame)
		}
		finalized := protocol.FinalizedBlock{Block: block}
		if len(encoded) > 0 && !e.DiscardsMessages || next.isLast || block.Height%certificateInterval == 0 {
			finalized.Certificate = e.signFinalization(clusterID, block)
		}
		if err := errors.Join(e.store.AppendBlock(finalized, encoded), sendBlock(ctx, stored, next)); err != nil {
			return err
		}
		parent = block
	}
	return nil
}

func (e *extender) signFinalization(clusterID protocol.Digest, block *protocol.Block) []byte {
	certificate := consensus.Certificate{Subject: consensus.Subject{Kind: consensus.Finalize, View: block.View, Digest: block.ComputeDigest()}}
	for i, voter := range e.replicas[:protocol.Quorum] {
		certificate.Signers = certificate.Signers.With(voter.Party)
		certificate.Signatures[i] = consensus.SignVote(clusterID, voter.Party, voter.ReplicaKey, certificate.Subject).Signature
	}
	return certificate.Marshal()
}

func (e *extender) applyBlocks(stored <-chan *pendingBlock) error {
	// The tree is hashed by its first reader, which need not delay the next block.
	appended := make(chan struct{}, 1)
	var hasher sync.WaitGroup
	hasher.Go(func() {
		for range appended {
			e.store.GetTreeHead()
		}
	})
	defer hasher.Wait()
	defer close(appended)
	reports := rate.Sometimes{Interval: 30 * time.Second}
	for next := range stored {
		outcomes, err := e.machine.Apply(&next.block, next.envelopes)
		if err != nil {
			return err
		}
		for _, outcome := range outcomes {
			if !outcome.Applied || len(outcome.Refusals) > 0 {
				return fmt.Errorf("block %d has an envelope that was not logged: %v", next.block.Height, outcome.Refusals)
			}
		}
		wait.SendSignal(appended)
		e.store.SaveSnapshotIfDue(next.block.Height, e.machine)
		if next.block.Height%storage.SnapshotBlockInterval == 0 {
			if err := e.waitForSnapshot(next.block.Height); err != nil {
				return err
			}
		}
		reports.Do(func() {
			e.Logger.Info("extending the log", "height", next.block.Height, "tree_size", e.store.GetSize())
		})
	}
	_, err := e.store.SyncBlocks()
	return err
}

// waitForSnapshot keeps the next snapshot from replacing that of height before it is written.
// The oldest retained snapshot, which limits archiving, would then depend on the disk's speed.
func (e *extender) waitForSnapshot(height uint64) error {
	isAtHeight := func(info storage.SnapshotInfo) bool { return info.Height == height }
	for !slices.ContainsFunc(e.store.ListSnapshots(), isAtHeight) {
		select {
		case <-e.store.GetFailed():
			return e.store.Err()
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}
