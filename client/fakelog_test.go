package client

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/entrycodec"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	testKeyID   = "key-0"
	frozenKeyID = "frozen"
	// testPrefix is that of a namespace whose root has the shares of testKeyID.
	testPrefix = "shop-"
)

var (
	testGroupKey, testShares  = frosttest.Deal(testKeyID, protocol.PayoutThreshold)
	testLogKey, testLogShares = frosttest.Deal("log", protocol.LogThreshold)
)

// loggedRequest has no message if it is a cancellation.
type loggedRequest struct {
	entry, salt, message []byte
	keyID                string
}

// fakeLog is the finalized state that all fake parties share.
type fakeLog struct {
	// clockLead is added to the time of each cosignature.
	clockLead  time.Duration
	identities *protocoltest.Cluster
	requests   []loggedRequest
	indexes    map[string]uint64
	subtrees   map[[2]uint64][32]byte
	applied    map[protocol.Digest]*appliedEnvelope
	// keyIndexes has the activation of each derived key. The next pendingRootCount creations are refused.
	keyIndexes       map[string]uint64
	pendingRootCount int
}

// appliedEnvelope has the index of each position that is not refused.
type appliedEnvelope struct {
	envelope   *protocol.Envelope
	indexes    map[uint32]uint64
	refusals   []*wire.Refusal
	checkpoint *wire.Checkpoint
}

func newFakeLog() *fakeLog {
	return &fakeLog{
		identities: protocoltest.NewCluster("test.example/client"), requests: []loggedRequest{{entry: []byte("genesis")}},
		keyIndexes: map[string]uint64{}, indexes: map[string]uint64{}, subtrees: map[[2]uint64][32]byte{}, applied: map[protocol.Digest]*appliedEnvelope{},
	}
}

func (l *fakeLog) formatPolicy() []byte {
	return cosign.FormatPolicy(l.identities.Genesis, testLogKey.PublicKey[:])
}

func (l *fakeLog) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	hash, found := l.subtrees[[2]uint64{begin, end}]
	switch {
	case found:
	case end-begin == 1:
		hash = receipt.HashLeaf(l.requests[begin].entry)
	default:
		middle := begin + 1<<(bits.Len64(end-begin-1)-1)
		left, _ := l.ReadSubtreeHash(begin, middle)
		right, _ := l.ReadSubtreeHash(middle, end)
		hash = receipt.HashChildren(left, right)
	}
	l.subtrees[[2]uint64{begin, end}] = hash
	return hash, nil
}

// computeKey gives an ID outside the namespace the root itself, with the tweak 0.
func (l *fakeLog) computeKey(keyID []byte) derive.Key {
	if !bytes.HasPrefix(keyID, []byte(testPrefix)) {
		return derive.Key{PublicKey: testGroupKey.PublicKey}
	}
	return assert.RequireValue(derive.NewRoot(l.identities.Genesis.ClusterID(), testGroupKey.PublicKey)).ComputeKey(keyID)
}

func (l *fakeLog) createKey(keyID []byte) (uint64, wire.Refusal_Code) {
	switch {
	case !bytes.HasPrefix(keyID, []byte(testPrefix)):
		return 0, wire.Refusal_CODE_FORBIDDEN
	case l.pendingRootCount > 0:
		l.pendingRootCount--
		return 0, wire.Refusal_CODE_UNKNOWN_KEY
	case l.keyIndexes[string(keyID)] == 0:
		entry := receipt.ActivationEntry{PublicKey: l.computeKey(keyID).PublicKey, KeyID: keyID}
		l.keyIndexes[string(keyID)] = uint64(len(l.requests))
		l.requests = append(l.requests, loggedRequest{entry: entry.Append(nil), salt: make([]byte, protocol.SaltSize)})
	}
	return l.keyIndexes[string(keyID)], 0
}

func (l *fakeLog) applyRequest(kind protocol.EnvelopeKind, request *protocol.Request) (uint64, wire.Refusal_Code) {
	if kind == protocol.KindKeys {
		return l.createKey(request.KeyID)
	}
	index, found := l.indexes[string(request.ID)]
	switch keyID := string(request.KeyID); {
	case found && kind == protocol.KindCancellations && l.requests[index].keyID != keyID:
		return 0, wire.Refusal_CODE_REQUEST_ID_CONFLICT
	case found && kind != protocol.KindRequests:
		return index, 0
	case kind == protocol.KindLookups:
		return 0, wire.Refusal_CODE_NOT_FOUND
	case found && l.requests[index].message == nil:
		return 0, wire.Refusal_CODE_CANCELLED
	case found && (l.requests[index].keyID != keyID || !bytes.Equal(l.requests[index].message, request.GetMessage())):
		return 0, wire.Refusal_CODE_REQUEST_ID_CONFLICT
	case found:
		return index, 0
	case keyID == frozenKeyID:
		return 0, wire.Refusal_CODE_FORBIDDEN
	case keyID != testKeyID && l.keyIndexes[keyID] == 0:
		return 0, wire.Refusal_CODE_UNKNOWN_KEY
	}
	logged := loggedRequest{salt: make([]byte, protocol.SaltSize), keyID: string(request.KeyID)}
	if kind == protocol.KindCancellations {
		entry := receipt.CancellationEntry{KeyID: request.KeyID, RequestID: request.ID, SubmitterID: []byte("backend")}
		logged.entry = entry.Append(nil)
	} else {
		logged.salt, logged.message = request.Opening[:protocol.SaltSize], request.GetMessage()
		entry := receipt.RequestEntry{
			PublicKey: l.computeKey(request.KeyID).PublicKey, Commitment: receipt.ComputeCommitment(logged.salt, logged.message),
			KeyID: request.KeyID, RequestID: request.ID, SubmitterID: []byte("backend"),
		}
		logged.entry = entry.Append(nil)
	}
	index = uint64(len(l.requests))
	l.indexes[string(request.ID)], l.requests = index, append(l.requests, logged)
	return index, 0
}

// applyEnvelope applies envelope at most once, in a block of its own.
func (l *fakeLog) applyEnvelope(envelope *protocol.Envelope) *appliedEnvelope {
	if applied := l.applied[envelope.Digest]; applied != nil {
		return applied
	}
	applied := &appliedEnvelope{envelope: envelope, indexes: map[uint32]uint64{}}
	for position := range envelope.Requests {
		if index, code := l.applyRequest(envelope.Kind, &envelope.Requests[position]); code == 0 {
			applied.indexes[uint32(position)] = index
		} else {
			refusal := &wire.Refusal{Position: uint32(position), Code: code, Detail: "honest detail"}
			if envelope.Kind == protocol.KindKeys && code == wire.Refusal_CODE_UNKNOWN_KEY {
				refusal.Cause = wire.Refusal_CAUSE_ROOT_PENDING
			}
			applied.refusals = append(applied.refusals, refusal)
		}
	}
	applied.checkpoint, l.applied[envelope.Digest] = l.cosignTree(), applied
	return applied
}

// proveEntries returns a result without shares, and with the messages.
func (l *fakeLog) proveEntries(applied *appliedEnvelope, positions []uint32, checkpoint *wire.Checkpoint) *wire.JobResult {
	result := &wire.JobResult{Checkpoint: checkpoint}
	var list entrycodec.EntryList
	var logged []uint32
	for _, position := range positions {
		if index, found := applied.indexes[position]; found {
			request := l.requests[index]
			list.Indexes, list.Entries, list.Salts = append(list.Indexes, index), append(list.Entries, request.entry), append(list.Salts, request.salt...)
			logged, result.Messages = append(logged, position), append(result.Messages, request.message)
		}
	}
	if len(logged) > 0 {
		result.Entries = entrycodec.EncodeEntries(list, applied.envelope, logged)
	}
	result.Proof, _ = multiproof.Build(l, slices.Compact(slices.Sorted(slices.Values(list.Indexes))), checkpoint.Size)
	return result
}

func (l *fakeLog) cosignTree() *wire.Checkpoint {
	genesis, size := l.identities.Genesis, uint64(len(l.requests))
	root, _ := l.ReadSubtreeHash(0, size)
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
	for _, id := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(genesis, id, l.identities.Secrets(id).CosignerKey, size, root, uint64(time.Now().Add(l.clockLead).Unix())))
	}
	return checkpoint
}
