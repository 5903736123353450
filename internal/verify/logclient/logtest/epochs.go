package logtest

import (
	"encoding/json"
	"net/http"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// ReplaceCosigner ends epoch 0 with an entry that gives party another cosigner key. It returns
// the policy of epoch 1, and a function that adds that epoch's proof to a handler. The cluster
// keeps signing with the retired key, and the entry lacks the proposal that an audit requires.
func (l *Log) ReplaceCosigner(party protocol.PartyID) (policy *receipt.Policy, addProof func(http.Handler) http.Handler) {
	next := l.cluster.Genesis.NewSuccessor(&l.cluster.Genesis.Parties)
	next.GetParty(party).CosignerKey = protocoltest.GetPublicKey(protocoltest.DeriveKey("successor"))
	proof := l.AddEpochEntry(next)
	return assert.RequireValue(epochs.ExtendPolicy(l.cluster.Policy, proof, protocol.AllParties)), func(handler http.Handler) http.Handler {
		return RoutePrefix("/epochs/1", NewProofHandler(proof), handler)
	}
}

// AddEpochEntry appends the entry that starts the epoch of next, and returns its proof.
func (l *Log) AddEpochEntry(next *protocol.Membership) epochs.Proof {
	indexes := []uint64{l.GetSize()}
	entry := next.MarshalEpochEntry(TimestampMS, protocol.Switch{Height: uint64(next.Epoch), TreeSize: l.GetSize() + 1})
	l.AddEntries(entry)
	view := l.Publish()
	hashes := assert.RequireValue(multiproof.Build(l.Store, indexes, view.Size))
	tree := assert.RequireValue(multiproof.Verify(indexes, [][32]byte{receipt.HashLeaf(entry)}, view.Size, hashes, view.Root))
	return epochs.Proof{Entry: entry, Proof: receipt.Proof{Index: indexes[0], Hashes: tree.GetInclusionProof(0), Checkpoint: view.Note}}
}

// NewProofHandler answers every request with proof.
func NewProofHandler(proof epochs.Proof) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(proof) })
}
