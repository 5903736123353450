package matches

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

var question = Question{Prefix: Prefix{Size: 100, Root: [32]byte{1}}, Digest: protocol.Digest{2}, KeysDigest: protocol.Digest{3}}

func TestTallyNeedsThreeEqualLists(t *testing.T) {
	tally := NewTally(question)
	for party, indexes := range [][]uint64{nil, nil, {7}, {7, 8}, {7}, {8}} {
		if tally.AddAnswer(protocol.PartyID(party+1), Answer{question, true, indexes}) {
			t.Fatalf("answer %d proves %v, expected no proof before the third equal one", party+1, indexes)
		}
	}
	if !tally.AddAnswer(7, Answer{question, true, []uint64{7}}) {
		t.Error("three equal answers are no proof")
	}
}

func TestTallyIgnoresOtherAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		from   protocol.PartyID
		change func(*Answer)
	}{
		"a repeated answer":   {2, func(*Answer) {}},
		"a changed answer":    {4, func(*Answer) {}},
		"an unknown answer":   {3, func(a *Answer) { a.IsKnown = false }},
		"another tree size":   {3, func(a *Answer) { a.Prefix.Size++ }},
		"another root":        {3, func(a *Answer) { a.Prefix.Root[0]++ }},
		"another envelope":    {3, func(a *Answer) { a.Digest[0]++ }},
		"another keys digest": {3, func(a *Answer) { a.KeysDigest[0]++ }},
	} {
		tally, none := NewTally(question), Answer{Question: question, IsKnown: true}
		tally.AddAnswer(1, none)
		tally.AddAnswer(2, none)
		tally.AddAnswer(4, Answer{question, true, []uint64{7}})
		test.change(&none)
		if tally.AddAnswer(test.from, none) {
			t.Errorf("%s completes the proof of two parties", name)
		}
	}
}

func TestSearchHasAtMostTheIDsOfOneEnvelope(t *testing.T) {
	search := Search{Query{question, 9}, slices.Repeat([][]byte{make([]byte, 255)}, maxSearchIDs), true}
	if decoded, err := DecodeSearch(search.Encode()); err != nil || !reflect.DeepEqual(decoded, search) {
		t.Errorf("the largest search decodes to another one, with error %v", err)
	}
	if byteCount := proto.Size(&wire.MatchSearch{Ids: search.IDs}); byteCount != MaxSearchIDBytes {
		t.Errorf("its IDs have %d bytes, expected MaxSearchIDBytes, which is %d", byteCount, MaxSearchIDBytes)
	}
	search.IDs = append(search.IDs, nil)
	if _, err := DecodeSearch(search.Encode()); err == nil {
		t.Errorf("a search with %d IDs is accepted", len(search.IDs))
	}
}

func FuzzDecodeAnswer(f *testing.F) {
	for _, indexes := range [][]uint64{nil, {0, 99}, {5, 5}, {6, 5}, {100}} {
		seed, _ := proto.Marshal(Answer{question, true, indexes}.Encode())
		f.Add(seed)
	}
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded wire.MatchAnswer
		if proto.Unmarshal(data, &encoded) != nil {
			return
		}
		answer, err := DecodeAnswer(&encoded)
		if err != nil {
			return
		}
		indexes := answer.Indexes
		if len(indexes) > 0 && slices.Max(indexes) >= answer.Prefix.Size || !slices.IsSorted(indexes) || len(slices.Compact(slices.Clone(indexes))) != len(indexes) {
			t.Errorf("accepted the indexes %v in a prefix of %d entries", indexes, answer.Prefix.Size)
		}
		if query, err := DecodeQuery(Query{answer.Question, 9}.Encode()); err != nil || query != (Query{answer.Question, 9}) {
			t.Errorf("the query for %+v decodes to %+v: %v", answer.Question, query, err)
		}
	})
}
