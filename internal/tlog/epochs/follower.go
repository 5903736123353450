package epochs

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// connectionLifetime bounds a connection of the epochs lane, at both ends. On it,
	// a request is an epoch (8), and its answer is a proof or, without one, a zero byte.
	connectionLifetime = 2 * time.Second
	requestSize        = 8
)

// ServeProofs answers requests for the proofs up to latest.
func ServeProofs(conn *transport.Conn, latest *protocol.Membership) {
	conn.SetLimits(transport.Limits{MaxFrameSize: requestSize, MaxQueuedBytes: 2 * MaxProofSize, IsSingleSocket: true})
	defer time.AfterFunc(connectionLifetime, conn.Close).Stop()
	for range latest.Epoch + 2 { // The last iteration waits for the client to close.
		request, err := conn.ReceiveFrame()
		if err != nil || len(request) != requestSize {
			return
		}
		answer := MarshalProof(latest, binary.BigEndian.Uint64(request))
		if answer == nil {
			answer = []byte{0}
		}
		conn.SendFrame(answer)
	}
}

// fetchFrom returns the last membership that address proves, also with an error, and the listener's key.
func fetchFrom(ctx context.Context, identity *transport.Identity, address string, known *protocol.Membership) (*protocol.Membership, ed25519.PublicKey, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*connectionLifetime)
	defer cancel()
	conn, err := identity.Dial(ctx, transport.Endpoint{Address: address, AcceptsAnyKey: true}, transport.LaneEpochs)
	if err != nil {
		return known, nil, err
	}
	for {
		conn.SendFrame(binary.BigEndian.AppendUint64(nil, uint64(known.Epoch)+1))
		answer, err := conn.ReceiveFrame()
		if err != nil || len(answer) == 1 {
			return known, conn.GetPeerKey(), err
		}
		next, err := extendWithJSON(known, answer)
		if err != nil {
			return known, conn.GetPeerKey(), err
		}
		known = next
	}
}

func extendWithJSON(known *protocol.Membership, data []byte) (*protocol.Membership, error) {
	if len(data) > MaxProofSize {
		return nil, fmt.Errorf("proof has %d bytes, the limit is %d", len(data), MaxProofSize)
	}
	var proof Proof
	if err := json.Unmarshal(data, &proof); err != nil {
		return nil, err
	}
	return ExtendMembership(known, proof)
}

// NewAnonymousIdentity returns an identity with a random key.
func NewAnonymousIdentity() (*transport.Identity, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate TLS key: %w", err)
	}
	return transport.NewIdentity(key)
}

// Follower notices the end of one epoch. It is safe for concurrent use.
type Follower struct {
	// Identity connects only within the epoch. Whenever a listener refuses it, it asks
	// that listener for later epochs.
	Identity *transport.Identity
	current  *protocol.Membership
	ctx      context.Context
	cancel   context.CancelCauseFunc
}

// switchError is the cause with which a Follower's context ends.
type switchError struct{ later *protocol.Membership }

func (e *switchError) Error() string { return fmt.Sprintf("epoch %d has begun", e.later.Epoch) }

// HasEnded reports whether ctx, which derives from a Follower's, ended with its epoch.
func HasEnded(ctx context.Context) bool {
	_, hasSwitched := errors.AsType[*switchError](context.Cause(ctx))
	return hasSwitched
}

// NewFollower also returns a context that ends once a later epoch than current is
// proven. The caller must call Stop.
func NewFollower(ctx context.Context, identity *transport.Identity, current *protocol.Membership) (*Follower, context.Context) {
	f := &Follower{current: current}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	f.Identity = identity.BindToEpoch(current.Epoch, f.QueryAddress)
	return f, f.ctx
}

// QueryAddress asks the listener at address for later epochs.
func (f *Follower) QueryAddress(ctx context.Context, address string) {
	if latest, _, _ := fetchFrom(ctx, f.Identity, address, f.current); latest != f.current { // Its caller asks again.
		f.EndEpoch(latest)
	}
}

// ReceiveProof ends the epoch if data is a valid result of MarshalProof for the next one.
func (f *Follower) ReceiveProof(data []byte) error {
	next, err := extendWithJSON(f.current, data)
	if err == nil {
		f.EndEpoch(next)
	}
	return err
}

// EndEpoch ends the context, given the proven membership of a later epoch.
func (f *Follower) EndEpoch(later *protocol.Membership) { f.cancel(&switchError{later}) }

// Stop ends the context, and returns the latest proven membership.
func (f *Follower) Stop() *protocol.Membership {
	f.cancel(nil)
	if cause, hasSwitched := errors.AsType[*switchError](context.Cause(f.ctx)); hasSwitched {
		return cause.later
	}
	return f.current
}
