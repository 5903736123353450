package bank

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// maxOpenPrefixChecks bounds the concurrent requests for consistency proofs.
	maxOpenPrefixChecks = 32
	prefixCacheSize     = 1 << 14
)

// publicLog is the part of logClient that a ledger uses.
type publicLog interface {
	FetchPrefix(ctx context.Context, older, newer receipt.Checkpoint, sources logclient.Sources) (logclient.Prefix, error)
	FindRequest(ctx context.Context, requestID string, size uint64) (*logclient.ChainEntry, error)
	FetchSignedHeads(ctx context.Context, size uint64, keyIDs []string) []logclient.Answer[[]uint64]
	FetchNamespace(ctx context.Context, prefix string) (*logclient.Namespace, error)
	FetchGovernanceState(ctx context.Context, checkpoint receipt.Checkpoint, proposalDigest protocol.Digest) (*governance.State, error)
	WalkChain(ctx context.Context, chain logclient.ChainRange, visit func([]logclient.ChainEntry) error) error
	Close()
	hasEarlyRequests(ctx context.Context, checkpoint receipt.Checkpoint) (bool, error)
}

type logClient struct{ *logclient.Client }

func (c logClient) hasEarlyRequests(ctx context.Context, checkpoint receipt.Checkpoint) (bool, error) {
	start, err := c.FindLogStart(ctx, checkpoint)
	return start.HasEarlyRequests, err
}

// logView is the ledger together with the current log, for one call. It changes no file, and
// is safe for concurrent use.
type logView struct {
	ledger   *Ledger
	verifier *receipt.Verifier
	log      publicLog
	policy   *receipt.Policy
	options  logclient.Options
	// ctx ends with the first failed request, so that the other lines do not each wait for a timeout.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// hasQuorum is false if the parties have proven no head.
	hasQuorum bool
	// openedSize is the size of the first head, or 0 without a quorum.
	openedSize uint64
	// headMutex guards head, the latest checkpoint that the parties have proven to be current.
	headMutex sync.Mutex
	head      receipt.Checkpoint
	// prefixChecks is indexed by the text of a checkpoint, without its signatures.
	prefixChecks *lru.Cache[string, *prefixCheck]
	openChecks   errgroup.Group
	// loadGovernance calls fetchGovernance once.
	loadGovernance func() (*governance.State, error)
}

// openView returns a view on which the caller must call closeLog.
func (l *Ledger) openView(ctx context.Context, state *logclient.CurrentState, options logclient.Options) (view *logView, err error) {
	view = &logView{ledger: l, verifier: receipt.NewVerifier(state.Policy), policy: state.Policy, options: options, hasQuorum: state.Checkpoint != nil}
	if view.hasQuorum {
		view.head, view.openedSize = state.Checkpoint.Checkpoint, state.Checkpoint.Size
	}
	if view.prefixChecks, err = lru.New[string, *prefixCheck](prefixCacheSize); err != nil {
		return nil, err
	}
	if view.log, err = l.openLog(state.Policy, options); err != nil {
		return nil, err
	}
	view.ctx, view.cancel = context.WithCancelCause(ctx)
	view.loadGovernance = sync.OnceValues(view.fetchGovernance)
	view.openChecks.SetLimit(maxOpenPrefixChecks)
	return view, nil
}

func (v *logView) closeLog() {
	v.cancel(nil)
	_ = v.openChecks.Wait() // Each check keeps its own error.
	v.log.Close()
}

// abortRequests ends all requests of the view, and returns the error that did so first.
func (v *logView) abortRequests(err error) error {
	v.cancel(err)
	return context.Cause(v.ctx)
}

// findRequest returns the request entry of requestID, or nil if the log had none when the view was opened.
func (v *logView) findRequest(requestID string) (*logclient.ChainEntry, error) {
	entry, err := v.log.FindRequest(v.ctx, requestID, v.openedSize)
	if entry == nil && err == nil && !v.hasQuorum {
		// An absence holds only for a size that the parties have proven to be current. Any other can be replayed.
		return nil, fmt.Errorf("the decision depends on whether the log lacks request_id %q, which no run without a quorum can prove; repeat it when five parties answer", requestID)
	}
	return entry, err
}

// prefixCheck says whether a receipt's checkpoint belongs to the current log. Signatures do
// not show that: retired keys, or parties that were rolled back, can sign a fork.
type prefixCheck struct {
	// done is closed once the other fields are set.
	done chan struct{}
	// reason proves that the checkpoint is not in the log, and err proves nothing.
	reason, err error
}

// startPrefixChecks covers the authentic receipt signed and its first payout's receipt.
func (v *logView) startPrefixChecks(signed *receipt.Receipt) (checks []*prefixCheck) {
	if !v.hasQuorum {
		return nil
	}
	for ; signed != nil; signed = signed.Replaced {
		note := signed.Proof.Checkpoint
		text, _, _ := bytes.Cut(note, []byte("\n\n"))
		check := &prefixCheck{done: make(chan struct{})}
		if known, isKnown, _ := v.prefixChecks.PeekOrAdd(string(text), check); isKnown {
			checks = append(checks, known)
			continue
		}
		checks = append(checks, check)
		v.openChecks.Go(func() error {
			defer close(check.done)
			if check.reason, check.err = v.checkPrefix(note); check.err != nil {
				check.err = v.abortRequests(check.err)
			}
			return nil
		})
	}
	return checks
}

func (v *logView) checkPrefix(note []byte) (reason, err error) {
	checkpoint, err := v.verifier.VerifyCheckpoint(note)
	if err != nil {
		return nil, err
	}
	head, err := v.fetchHead(checkpoint.Size)
	if err != nil {
		return nil, fmt.Errorf("a receipt has a checkpoint of size %d, and the parties have not proven the log's current size: %w", checkpoint.Size, err)
	}
	if checkpoint.Size <= head.Size {
		prefix, err := v.log.FetchPrefix(v.ctx, checkpoint.Checkpoint, head, logclient.Sources{})
		if err != nil {
			return nil, fmt.Errorf("the parties have not proven that a receipt's checkpoint of size %d is in their log: %w", checkpoint.Size, err)
		}
		if prefix.Root == checkpoint.Root {
			return nil, nil
		}
	}
	return fmt.Errorf("the line has a checkpoint of size %d that is not in the current log of size %d; it is a signed fork, so give the line to the operators", checkpoint.Size, head.Size), nil
}

// fetchHead returns a current checkpoint. It is smaller than minSize only if the log had no
// receipt of that size when it was called.
func (v *logView) fetchHead(minSize uint64) (receipt.Checkpoint, error) {
	v.headMutex.Lock()
	defer v.headMutex.Unlock()
	if v.head.Size < minSize {
		state, err := v.ledger.fetchState(v.ctx, v.policy, time.Time{}, v.options)
		if err != nil {
			return receipt.Checkpoint{}, err
		}
		v.head = state.Checkpoint.Checkpoint
	}
	return v.head, nil
}
