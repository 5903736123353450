package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const testPrefix = "m-"

// appendKey logs a derived key, after the root of a namespace with room for two keys if it is the first.
func (h *testHistory) appendKey(keyID string, edits ...func(*receipt.ActivationEntry)) *receipt.Key {
	rootKey := [32]byte(payoutKey[32:])
	if h.config.MaxKeys == nil {
		h.config.MaxKeys = map[string]int{testPrefix: 2}
		h.log.appendEntry((&receipt.RootEntry{TimestampMS: 1000, PublicKey: rootKey, Prefix: []byte(testPrefix)}).Append(nil))
	}
	root := assert.RequireValue(derive.NewRoot(sha256.Sum256(nil), rootKey))
	entry := receipt.ActivationEntry{TimestampMS: 1000, PublicKey: root.ComputeKey([]byte(keyID)).PublicKey, KeyID: []byte(keyID)}
	for _, edit := range edits {
		edit(&entry)
	}
	h.log.appendEntry(entry.Append(nil))
	proven := h.log.buildReceipt(newRequest(keyID), h.log.tree.Size()-1, h.log.signNote(fullQuorum...))
	return &receipt.Key{KeyID: keyID, PublicKey: entry.PublicKey[:], Entry: proven.Entry, Proof: proven.Proof}
}

func (h *testHistory) acknowledgeKey(keyID string, key *receipt.Key) {
	h.recordCreation(keyID, h.getTime(30), h.getTime(31), client.KeyResult{Key: key})
}

func (h *testHistory) createKeys(keyIDs ...string) {
	for _, keyID := range keyIDs {
		h.acknowledgeKey(keyID, h.appendKey(keyID))
	}
}

func (h *testHistory) refuseKey(keyID string, code client.Code) {
	h.recordCreation(keyID, h.getTime(40), h.getTime(41), client.KeyResult{Err: &client.Error{Code: code}})
}

var keyCases = []testCase{
	{"valid creations", "", func(h *testHistory) {
		h.createKeys("m-1")
		h.appendKey("m-2")
		h.refuseKey("m-2", client.CodeUnavailable)
		h.refuseKey("m-1", client.CodeOverloaded)
		h.refuseKey("m-3", client.CodeLimitExceeded)
		h.refuseKey("other", client.CodeForbidden)
		h.recordFailure(client.Request{RequestID: "early", KeyID: "m-1"}, client.CodeUnknownKey, 30)
	}},
	{"key that nobody asked for", UnsentRequest, func(h *testHistory) { h.appendKey("m-1") }},
	{"key that is not derived", InvalidEntry, func(h *testHistory) {
		h.acknowledgeKey("m-1", h.appendKey("m-1", func(entry *receipt.ActivationEntry) { entry.PublicKey = [32]byte(payoutKey[32:]) }))
	}},
	{"second root", InvalidEntry, func(h *testHistory) { h.createKeys("m-1"); h.config.MaxKeys = nil; h.createKeys("m-2") }},
	{"too many keys", ExceededLimit, func(h *testHistory) { h.createKeys("m-1", "m-2", "m-3") }},
	{"entry of another key", InvalidReceipt, func(h *testHistory) {
		key := h.appendKey("m-1")
		h.acknowledgeKey("m-1", key)
		h.acknowledgeKey("m-2", &receipt.Key{KeyID: "m-2", PublicKey: key.PublicKey, Entry: key.Entry, Proof: key.Proof})
	}},
	{"another public key", InvalidReceipt, func(h *testHistory) {
		key := h.appendKey("m-1")
		key.PublicKey = ed25519.PublicKey(slices.Clone(payoutKey[32:]))
		h.acknowledgeKey("m-1", key)
	}},
	{"key with bad proof", InvalidReceipt, func(h *testHistory) {
		key := h.appendKey("m-1")
		key.Proof.Hashes[0][0] ^= 1
		h.acknowledgeKey("m-1", key)
	}},
	{"refused and created", FalseRefusal, func(h *testHistory) { h.appendKey("m-1"); h.refuseKey("m-1", client.CodeForbidden) }},
	{"refused after creation", FalseRefusal, func(h *testHistory) { h.createKeys("m-1"); h.refuseKey("m-1", client.CodeForbidden) }},
	{"limit with room", FalseRefusal, func(h *testHistory) { h.createKeys("m-1"); h.refuseKey("m-2", client.CodeLimitExceeded) }},
	{"limit for an existing key", FalseRefusal, func(h *testHistory) { h.createKeys("m-1", "m-2"); h.refuseKey("m-2", client.CodeLimitExceeded) }},
	{"unknown_key after creation", FalseRefusal, func(h *testHistory) {
		h.createKeys("m-1")
		h.recordFailure(client.Request{RequestID: "late", KeyID: "m-1"}, client.CodeUnknownKey, 40)
	}},
	{"successor cosigns", "", func(h *testHistory) {
		url := h.getURL(1)
		h.ReplaceParty(1, ed25519.PublicKey(payoutKey[32:]), url)
		h.ReplaceParty(1, ed25519.PublicKey(signingKeys[1][32:]), url)
	}},
	{"predecessor cosigns", "", func(h *testHistory) { h.ReplaceParty(1, ed25519.PublicKey(payoutKey[32:]), h.getURL(1)) }},
}
