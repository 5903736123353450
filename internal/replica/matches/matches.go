// Package matches defines what a joiner asks its peers, and how it counts their answers.
//
// A joiner is a party whose own index does not cover a prefix of the log. The matches of
// an envelope are the entries whose index key is one of the envelope's lookup keys. Those in
// a prefix never change, so three equal answers prove them: one is from a party that is
// not faulty. See docs/design/storage.md.
package matches

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/purlane/custody/internal/protocol"
)

// Prefix identifies the first Size entries of the log.
type Prefix struct {
	Size uint64
	Root [32]byte
}

// Question identifies one set of matches.
type Question struct {
	Prefix Prefix
	// Digest is that of the envelope. KeysDigest covers its lookup keys, which two programs can derive differently.
	Digest, KeysDigest protocol.Digest
}

// Query asks a Question. Height is that of the finalized block that has the envelope, or 0.
type Query struct {
	Question
	Height uint64
}

// Search is a Query with the request IDs from which its lookup keys derive. A party can
// answer it without the envelope, whose block it may not have received yet, or have deleted.
type Search struct {
	Query
	IDs                  [][]byte
	IncludesAllSpellings bool
}

// Answer repeats its Question, so that it can never be counted for another one.
type Answer struct {
	Question
	// IsKnown is false if the sender cannot answer now. That says nothing about the matches.
	IsKnown bool
	// Indexes are the matches in the prefix, in ascending order.
	Indexes []uint64
}

// Tally counts the answers of the members of one epoch to one Question.
type Tally struct {
	question Question
	answered protocol.PartySet
	// listDigests holds the hash of each party's Indexes, so that a long list uses no memory.
	listDigests [protocol.PartyCount]protocol.Digest
}

// NewTally returns a Tally without answers.
func NewTally(question Question) Tally { return Tally{question: question} }

// GetQuestion returns the argument of NewTally.
func (t *Tally) GetQuestion() Question { return t.question }

// GetAnswered returns the parties whose answer has been counted.
func (t *Tally) GetAnswered() protocol.PartySet { return t.answered }

// AddAnswer counts the first known answer of each authenticated party to the Question, and
// ignores any other. It reports whether three parties have now stated answer.Indexes.
func (t *Tally) AddAnswer(from protocol.PartyID, answer Answer) (isProven bool) {
	if !answer.IsKnown || answer.Question != t.question || t.answered.Contains(from) {
		return false
	}
	list := make([]byte, 0, 8*len(answer.Indexes))
	for _, index := range answer.Indexes {
		list = binary.BigEndian.AppendUint64(list, index)
	}
	t.answered, t.listDigests[from-1] = t.answered.With(from), sha256.Sum256(list)
	equalCount := 0
	for _, digest := range t.listDigests {
		if digest == t.listDigests[from-1] {
			equalCount++
		}
	}
	return equalCount >= protocol.WeakQuorum
}
