package matches

import (
	"fmt"
	"math"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// MaxPerMessage bounds the queries, and the answers, of one message.
const MaxPerMessage = 256

const (
	// maxSearchIDs allows a `replaces` in each request of an envelope.
	maxSearchIDs = 2 * protocol.MaxEnvelopeRequests
	// MaxSearchIDBytes bounds the encoded IDs of a Search. Each has a tag and a length of up to 3 bytes together.
	MaxSearchIDBytes = maxSearchIDs * (3 + math.MaxUint8)
)

func (q Question) encode() *wire.MatchQuestion {
	return &wire.MatchQuestion{TreeSize: q.Prefix.Size, Root: q.Prefix.Root[:], Digest: q.Digest[:], KeysDigest: q.KeysDigest[:]}
}

func decodeQuestion(encoded *wire.MatchQuestion) (Question, error) {
	for _, hash := range [][]byte{encoded.GetRoot(), encoded.GetDigest(), encoded.GetKeysDigest()} {
		if len(hash) != len(protocol.Digest{}) {
			return Question{}, fmt.Errorf("a hash in a match question has %d bytes, expected %d", len(hash), len(protocol.Digest{}))
		}
	}
	return Question{Prefix{encoded.TreeSize, [32]byte(encoded.Root)}, protocol.Digest(encoded.Digest), protocol.Digest(encoded.KeysDigest)}, nil
}

// Encode returns the message for q.
func (q Query) Encode() *wire.MatchQuery {
	return &wire.MatchQuery{Question: q.encode(), Height: q.Height}
}

// DecodeQuery is the inverse of Query.Encode.
func DecodeQuery(encoded *wire.MatchQuery) (Query, error) {
	question, err := decodeQuestion(encoded.GetQuestion())
	return Query{question, encoded.GetHeight()}, err
}

// Encode returns the message for s.
func (s Search) Encode() *wire.MatchSearch {
	return &wire.MatchSearch{Query: s.Query.Encode(), Ids: s.IDs, IncludesAllSpellings: s.IncludesAllSpellings}
}

// DecodeSearch is the inverse of Search.Encode.
func DecodeSearch(encoded *wire.MatchSearch) (Search, error) {
	if idCount := len(encoded.GetIds()); idCount > maxSearchIDs {
		return Search{}, fmt.Errorf("a match search has %d request IDs, expected at most %d", idCount, maxSearchIDs)
	}
	query, err := DecodeQuery(encoded.GetQuery())
	return Search{query, encoded.GetIds(), encoded.GetIncludesAllSpellings()}, err
}

// Encode returns the message for a.
func (a Answer) Encode() *wire.MatchAnswer {
	return &wire.MatchAnswer{Question: a.encode(), IsKnown: a.IsKnown, Indexes: a.Indexes}
}

// DecodeAnswer is the inverse of Answer.Encode. It accepts only ascending indexes in the prefix.
func DecodeAnswer(encoded *wire.MatchAnswer) (Answer, error) {
	question, err := decodeQuestion(encoded.GetQuestion())
	if err != nil {
		return Answer{}, err
	}
	var lowest uint64
	for _, index := range encoded.Indexes {
		if index < lowest || index >= question.Prefix.Size {
			return Answer{}, fmt.Errorf("a match answer lists entry %d, expected one in [%d, %d)", index, lowest, question.Prefix.Size)
		}
		lowest = index + 1
	}
	return Answer{question, encoded.IsKnown, encoded.Indexes}, nil
}
