package history

import (
	"encoding/binary"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// appendCancellation logs the cancellation of a one-byte request ID.
func (h *testHistory) appendCancellation(requestID string) *receipt.Cancellation {
	h.log.appendEntry(append(binary.BigEndian.AppendUint64([]byte{cancellationEntryType}, 1000), "\x03key\x01"+requestID+"\x01s"...))
	proven := h.log.buildReceipt(newRequest(requestID), h.log.tree.Size()-1, h.log.signNote(fullQuorum...))
	return &receipt.Cancellation{RequestID: requestID, Entry: proven.Entry, Proof: proven.Proof}
}

func (h *testHistory) acknowledgeCancellation(requestID string, cancellation *receipt.Cancellation) {
	h.recordCancellation(Call{client.Request{RequestID: requestID}, true, h.getTime(30), h.getTime(31), client.Result{}}, cancellation)
}

var cancellationCases = []testCase{
	{"valid cancellation", "", func(h *testHistory) {
		h.acknowledgeCancellation("c", h.appendCancellation("c"))
		h.recordFailure(newRequest("c"), client.CodeCancelled, 40)
	}},
	{"cancelled and signed", DuplicateID, func(h *testHistory) { h.acknowledgeCancellation("a", h.appendCancellation("a")) }},
	{"cancelled and logged", DuplicateID, func(h *testHistory) {
		h.appendUnacknowledged(func([]byte) {})
		h.acknowledgeCancellation("c", h.appendCancellation("c"))
	}},
	{"forged cancellation", UnsentRequest, func(h *testHistory) { h.appendCancellation("c") }},
	{"cancellation of another ID", InvalidReceipt, func(h *testHistory) {
		cancellation := h.appendCancellation("c")
		h.acknowledgeCancellation("c", cancellation)
		h.acknowledgeCancellation("a", cancellation)
	}},
	{"cancellation with bad proof", InvalidReceipt, func(h *testHistory) {
		cancellation := h.appendCancellation("c")
		cancellation.Proof.Hashes[0][0] ^= 1
		h.acknowledgeCancellation("c", cancellation)
	}},
	{"cancelled without an entry", FalseRefusal, func(h *testHistory) { h.recordFailure(newRequest("c"), client.CodeCancelled, 40) }},
	{"not_found after cancellation", FalseRefusal, func(h *testHistory) {
		h.acknowledgeCancellation("c", h.appendCancellation("c"))
		h.recordFailure(client.Request{RequestID: "c"}, client.CodeNotFound, 40)
	}},
}
