package protocol

import (
	"bytes"

	"github.com/purlane/custody/receipt"
)

// RankSpelling orders the entries whose request IDs are spellings of id. The entry with the lowest rank
// answers for id, and among those of one rank the one with the lowest index.
//
// Only a log from before block version 6 can hold several. A request precedes a cancellation, which would permit a
// reissue. Among those of one type the spelling of id comes first, so that it answers a retry.
func RankSpelling(entry, id []byte) (rank int) {
	if entry[0] == receipt.TypeCancellation {
		rank = 2
	}
	if !bytes.Equal(receipt.ParseRequestID(entry), id) {
		rank++
	}
	return rank
}
