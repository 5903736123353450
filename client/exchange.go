package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// A party that answered with a failure gets the envelope again after a backoff.
const (
	minResendDelay = 50 * time.Millisecond
	maxResendDelay = time.Second
)

// refusalCodes holds the refusals that a replica may give to a submitter.
var refusalCodes = map[wire.Refusal_Code]Code{
	wire.Refusal_CODE_FORBIDDEN:           CodeForbidden,
	wire.Refusal_CODE_UNKNOWN_KEY:         CodeUnknownKey,
	wire.Refusal_CODE_REQUEST_ID_CONFLICT: CodeRequestIDConflict,
	wire.Refusal_CODE_NOT_FOUND:           CodeNotFound,
	wire.Refusal_CODE_CANCELLED:           CodeCancelled,
	wire.Refusal_CODE_INVALID_REQUEST:     CodeInvalidRequest,
	wire.Refusal_CODE_LIMIT_EXCEEDED:      CodeLimitExceeded,
	wire.Refusal_CODE_ALLOWANCES:          codeAllowances,
}

// An exchange gets one envelope ordered and each of its positions resolved, within one epoch.
// The
// envelope is never replaced, so it has one outcome however often it is sent.
type exchange struct {
	client   *Client
	epoch    *epoch
	kind     protocol.EnvelopeKind
	requests []Request
	// keys holds the key of each position that is being signed.
	keys  []*signingKey
	call  coordinator.Call
	frame []byte
	// ctx ends with the exchange, and stops its workers.
	ctx     context.Context
	abort   context.CancelCauseFunc
	workers sync.WaitGroup

	// ordered is closed once the next two fields are set, unless every position is
	// refused.
	ordered   chan struct{}
	isRefused []bool
	head      *treeHead

	mutex sync.Mutex // guards the fields below, and calls of deliver
	// conns holds the connection on which each party has the call open, or nil.
	conns       [protocol.PartyCount]*transport.Conn
	outcomes    answerTally
	notAdmitted protocol.PartySet
	lastFailure string
	resendAt    time.Time
	backoff     wait.Backoff
	deliver     func(position int, result Result)
	isResolved  []bool
	openCount   int
}

// runExchange sends envelope, which holds requests, and calls deliver once for
// each position. It calls onOrdered once the parties need not hold the envelope
// in their queues any longer.
func (c *Client) runExchange(ctx context.Context, kind protocol.EnvelopeKind, requests []Request, envelope []byte, deliver func(int, Result), onOrdered func()) {
	onOrdered = sync.OnceFunc(onOrdered)
	isResolved := make([]bool, len(requests))
	for openCount := len(requests); openCount > 0; {
		e := &exchange{
			client: c, epoch: c.epoch.Load(), kind: kind, requests: requests, deliver: deliver, ordered: make(chan struct{}),
			keys:      make([]*signingKey, len(requests)),
			backoff:   wait.Backoff{Min: minResendDelay, Max: maxResendDelay},
			isRefused: make([]bool, len(requests)), isResolved: isResolved, openCount: openCount,
		}
		e.runCall(ctx, envelope, onOrdered)
		if epochs.HasEnded(e.ctx) {
			select {
			case <-e.epoch.replaced:
			case <-ctx.Done():
			}
		}
		e.mutex.Lock()
		openCount = e.openCount
		e.mutex.Unlock()
	}
}

// runCall leaves positions open only if the epoch ends.
func (e *exchange) runCall(ctx context.Context, envelope []byte, onOrdered func()) {
	c, kind := e.client, e.kind
	e.ctx, e.abort = context.WithCancelCause(ctx)
	defer context.AfterFunc(e.epoch.ctx, func() { e.abort(context.Cause(e.epoch.ctx)) })()
	e.call = coordinator.Call{ID: c.lastCallID.Add(1), Ordered: e.ordered, Open: e.openCall}
	e.frame = transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{CallId: e.call.ID, Envelope: envelope}}})
	c.exchanges.addExchange(e)
	defer c.exchanges.removeExchange(e)
	e.broadcastEnvelope(time.Now(), c.connections.listRecipients())
	e.workers.Go(e.signTreeHead)
	if kind == protocol.KindRequests {
		e.workers.Go(func() { e.signPositions(e.listPositions()) })
	}
	select {
	case <-e.ordered:
		if kind != protocol.KindRequests {
			e.readPositions(e.removeRefused(e.listPositions()), protocol.AllParties)
		}
	case <-e.ctx.Done():
	}
	onOrdered()
	<-e.ctx.Done()
	e.workers.Wait()
	e.closeCall()
}

func (e *exchange) listPositions() []uint32 {
	positions := make([]uint32, len(e.requests))
	for i := range positions {
		positions[i] = uint32(i)
	}
	return positions
}

// removeRefused returns those of positions that have an entry. It requires the outcome.
func (e *exchange) removeRefused(positions []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(positions), func(position uint32) bool { return e.isRefused[position] })
}

func (e *exchange) isOrdered() bool {
	select {
	case <-e.ordered:
		return true
	default:
		return false
	}
}

// broadcastEnvelope opens the call on each of conns that is not nil, until the
// envelope is ordered.
func (e *exchange) broadcastEnvelope(now time.Time, conns [protocol.PartyCount]*transport.Conn) {
	e.mutex.Lock()
	isDue := !now.Before(e.resendAt) && !e.isOrdered()
	e.mutex.Unlock()
	for i, conn := range conns {
		if isDue && conn != nil {
			e.openCall(protocol.PartyID(i+1), conn)
		}
	}
}

func (e *exchange) openCall(id protocol.PartyID, conn *transport.Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.conns[id-1] != conn && e.ctx.Err() == nil && conn.Context().Err() == nil {
		e.conns[id-1] = conn
		conn.SendFrame(e.frame)
	}
}

// closeCall releases the call at the parties, and resolves the positions that are
// still open as unknown.
func (e *exchange) closeCall() {
	release := transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Release{Release: e.call.ID}})
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, conn := range e.conns {
		if conn != nil {
			conn.SendFrame(release)
		}
	}
	if e.openCount == 0 || epochs.HasEnded(e.ctx) {
		return
	}
	cause := context.Cause(e.ctx)
	if e.lastFailure != "" {
		cause = fmt.Errorf("%w (last failure: %s)", cause, e.lastFailure)
	}
	unknown := Result{Err: newUnknownOutcomeError(cause)}
	for position := range e.requests {
		e.resolvePosition(uint32(position), unknown)
	}
}

// resolvePosition keeps only the first result of a position. It requires the mutex.
func (e *exchange) resolvePosition(position uint32, result Result) {
	if e.isResolved[position] {
		return
	}
	e.isResolved[position] = true
	e.deliver(int(position), result)
	if e.openCount--; e.openCount == 0 {
		e.abort(nil)
	}
}

func (e *exchange) resolvePositions(positions []uint32, getResult func(i int) Result) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i, position := range positions {
		e.resolvePosition(position, getResult(i))
	}
}

// handleOutcome accepts an outcome that three parties have given. They match in
// every byte, so a faulty party cannot select the detail that the caller sees.
func (e *exchange) handleOutcome(id protocol.PartyID, outcome *wire.Outcome) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isOrdered() || !e.isWellFormed(outcome) || !e.outcomes.addAnswer(id, outcome) {
		return
	}
	for _, refusal := range outcome.Refusals {
		e.isRefused[refusal.Position] = true
		e.resolvePosition(refusal.Position, Result{Err: &Error{Code: refusalCodes[refusal.Code], Detail: refusal.Detail}})
	}
	if e.openCount > 0 {
		e.head = e.epoch.heads.getHead(outcome.TreeSize, [32]byte(outcome.TreeRoot))
		close(e.ordered)
	}
}

func (e *exchange) isWellFormed(outcome *wire.Outcome) bool {
	nextPosition := int64(0)
	for _, refusal := range outcome.Refusals {
		position := int64(refusal.GetPosition())
		if position < nextPosition || position >= int64(len(e.requests)) || refusalCodes[refusal.GetCode()] == "" {
			return false
		}
		nextPosition = position + 1
	}
	return len(outcome.Refusals) == len(e.requests) || len(outcome.TreeRoot) == 32
}

func (e *exchange) handleFailure(now time.Time, id protocol.PartyID, failure *wire.Failure) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.conns[id-1], e.lastFailure = nil, fmt.Sprintf("%s answered %s %.200q", id, failure.Reason, failure.Detail)
	if !now.Before(e.resendAt) {
		e.resendAt = now.Add(e.backoff.NextDelay())
	}
	if failure.Reason == wire.Failure_REASON_NOT_ADMITTED {
		e.notAdmitted = e.notAdmitted.With(id)
	}
	if e.notAdmitted.Count() >= protocol.Quorum {
		e.abort(fmt.Errorf("%d parties did not admit the request; check the submitter's ID and key, and the clock", e.notAdmitted.Count()))
	}
}
