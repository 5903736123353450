package protocol

import (
	"bytes"

	"github.com/purlane/custody/receipt"
)

// RankOwner orders the request and cancellation entries that have some spelling of requestID, of which a log
// of block version 4 can hold several. The lowest rank owns the ID, and among equal ranks the lowest index.
//
// A request precedes a cancellation, which would permit a reissue. Among the entries of one type the
// ID's own spelling comes first, so that it answers a retry. No entry outranks one of rank 0.
func RankOwner(entry, requestID []byte) (rank int) {
	if entry[0] == receipt.TypeCancellation {
		rank = 2
	}
	if !bytes.Equal(receipt.ParseRequestID(entry), requestID) {
		rank++
	}
	return rank
}
