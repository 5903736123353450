package resolver_test

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/resolver"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var identities = protocoltest.NewCluster("example.com/resolver")

// storedEnvelope is a store with two old requests, and a block whose envelope has a fresh
// request, a replacement of the first old one and a retry of the second. Its submitter is unknown.
type storedEnvelope struct {
	*resolver.Resolver
	store    *storage.Store
	machine  *state.Machine
	block    *protocol.Block
	prepared *state.Prepared
}

func newStoredEnvelope(t *testing.T) storedEnvelope {
	store := assert.RequireValue(storage.Open(t.TempDir(), slog.New(slog.DiscardHandler), nil))
	t.Cleanup(func() { _ = store.Close() })
	machine := assert.RequireValue(state.New(identities.Genesis, store, nil))
	entries := []storage.Entry{{Data: governance.MarshalRulesEntry(0, protocol.BlockVersion5)}}
	for _, id := range []string{"first", "retried"} {
		request := receipt.RequestEntry{KeyID: []byte("key"), RequestID: []byte(id), SubmitterID: []byte("backend")}
		entries = append(entries, storage.Entry{Data: request.Append(nil), RequestID: request.RequestID})
	}
	assert.RequireNoError(t, store.AppendEntries(0, 0, entries))

	replacement := receipt.Payout{RequestID: "second", KeyID: "key", Replaces: "first", Beneficiary: "Payee", Amount: receipt.Amount{Currency: receipt.Currency([]byte("EUR")), MinorUnits: 1}}
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindRequests, "backend")
	builder.AddRequest("fresh", "key", []byte("message"))
	builder.AddRequest("second", "key", assert.RequireValue(replacement.BuildMessage()))
	builder.AddRequest("retried", "key", []byte("message"))
	envelope := assert.RequireValue(protocol.ParseEnvelope(builder.Sign(identities.Genesis.ClusterID(), time.Now(), protocoltest.DeriveKey("backend"))))
	block := &protocol.Block{Version: protocol.BlockVersion5, Height: 1, Envelopes: []protocol.EnvelopeRef{{Digest: envelope.Digest, Origin: 1, Size: uint32(len(envelope.Bytes))}}}
	assert.RequireNoError(t, store.AppendBlock(protocol.FinalizedBlock{Block: block}, [][]byte{envelope.Frame}))
	return storedEnvelope{resolver.New(store, machine, nil), store, machine, block, machine.Prepare(envelope)}
}

// Apply has skipped the envelope, so the block's record covers none of the log.
func TestEnvelopeThatWasNotSearchedIsSearchedForTheAnswer(t *testing.T) {
	s := newStoredEnvelope(t)
	assert.RequireNoError(t, s.store.SaveResolutions(s.block, []*storage.Probe{s.machine.GetProbe(s.prepared)}))
	size, root := s.store.GetTreeHead()
	recorded := s.store.ReadResolutions(s.block)[s.prepared.Envelope.Digest]
	query := matches.Query{Question: matches.Question{Prefix: matches.Prefix{Size: size, Root: root}, Digest: recorded.Digest, KeysDigest: recorded.KeysDigest}, Height: 1}
	if answer := s.NewRecordReader().Answer(query); answer.IsKnown {
		t.Fatalf("the record gives the answer %+v, expected none", answer)
	}
	if answer, readBytes := s.AnswerStored(t.Context(), query); !answer.IsKnown || !slices.Equal(answer.Indexes, []uint64{1, 2}) || readBytes == 0 {
		t.Errorf("the answer is %+v for %d bytes, expected the replaced and the retried entry, at a cost", answer, readBytes)
	}
	for name, change := range map[string]func(*matches.Query){
		"a block that is not stored":    func(q *matches.Query) { q.Height++ },
		"an envelope that is not in it": func(q *matches.Query) { q.Digest[0]++ },
		"a prefix beyond the log":       func(q *matches.Query) { q.Prefix.Size++ },
	} {
		changed := query
		change(&changed)
		if answer, _ := s.AnswerStored(t.Context(), changed); answer.IsKnown {
			t.Errorf("a query for %s gets the answer %+v", name, answer)
		}
	}
}

func TestSearchIsAnsweredWithoutItsBlock(t *testing.T) {
	s := newStoredEnvelope(t)
	assert.RequireNoError(t, s.store.SaveResolutions(s.block, []*storage.Probe{s.machine.GetProbe(s.prepared)}))
	size, root := s.store.GetTreeHead()
	recorded := s.store.ReadResolutions(s.block)[s.prepared.Envelope.Digest]
	question := matches.Question{Prefix: matches.Prefix{Size: size, Root: root}, Digest: recorded.Digest, KeysDigest: recorded.KeysDigest}
	search := matches.Search{Query: matches.Query{Question: question, Height: 2}, IDs: bytes.Fields([]byte("fresh second retried first"))}
	if answer, readBytes := s.AnswerSearch(t.Context(), search); !answer.IsKnown || !slices.Equal(answer.Indexes, []uint64{1, 2}) || readBytes == 0 {
		t.Errorf("the answer is %+v for %d bytes, expected the replaced and the retried entry, at a cost", answer, readBytes)
	}
	search.IDs = search.IDs[:3]
	if answer, _ := s.AnswerSearch(t.Context(), search); answer.IsKnown {
		t.Errorf("a search whose IDs are not those of its keys digest gets the answer %+v", answer)
	}
}

func TestOldPositionsIncludeReplacements(t *testing.T) {
	s := newStoredEnvelope(t)
	assert.RequireValue(s.store.ResolveProbe(s.machine.GetProbe(s.prepared)))
	if resolution, positions := s.Inspect(s.prepared); !resolution.IsResolved() || resolution.OldChunkCount != 1 || !slices.Equal(positions, []uint32{1, 2}) {
		t.Errorf("the envelope has %+v and the old positions %v, expected one old chunk for the last two requests", resolution, positions)
	}
}
