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

// IsConclusiveOwner reports whether entry, which has some spelling of requestID, owns that ID whatever else the
// log holds. Before block version 5, each spelling of a UUID could get its own entry, so another one may outrank it.
func IsConclusiveOwner(entry, requestID []byte) bool {
	return !receipt.IsUUID(requestID) || RankOwner(entry, requestID) == 0
}
