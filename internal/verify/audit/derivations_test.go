package audit

import (
	"slices"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// newNamespaceLog returns a sound log with room for three derived keys, of which merchant-1 has signed and merchant-2 exists.
func newNamespaceLog(cluster *logtest.Cluster, namespaceEntries [][]byte) *logtest.Log {
	log := cluster.NewLog()
	log.AddEntries(namespaceEntries...)
	log.AddDerivedKey("merchant-1")
	log.AddDerivedKey("merchant-2")
	log.AddRequest("merchant-1", "first")
	return log
}

func TestViolationsOfANamespaceFailTheAudit(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		entries, merchants := cluster.ListNamespaceEntries(3), []string{"merchant-*"}
		createEdited := func(edit func(*receipt.ActivationEntry)) func(*logtest.Log) {
			return func(log *logtest.Log) { log.AddDerivedKey("merchant-3", edit) }
		}
		createAfter := func(operation governance.Operation, edits ...func(*receipt.ActivationEntry)) func(*logtest.Log) {
			return func(log *logtest.Log) {
				log.AddEntries(cluster.ApproveProposal(operation)...)
				log.AddDerivedKey("merchant-3", edits...)
			}
		}
		nameCreator := func(prefix, submitterID string) func(*receipt.ActivationEntry) {
			return func(e *receipt.ActivationEntry) {
				e.Extension = receipt.Derivation{Prefix: []byte(prefix), SubmitterID: []byte(submitterID)}.Append(nil)
			}
		}
		root := assert.RequireValue(receipt.ParseRootEntry(entries[len(entries)-1]))
		for _, test := range []struct {
			expected string
			violate  func(*logtest.Log)
		}{
			{"but its root derives", createEdited(func(e *receipt.ActivationEntry) { e.PublicKey = root.PublicKey })},
			{"no proposal created key", createEdited(func(e *receipt.ActivationEntry) { e.Extension = nil })},
			{`names the prefix "merchant"`, createEdited(nameCreator("merchant", logtest.SubmitterID))},
			{"which no proposal added", createEdited(nameCreator("merchant-", "nobody"))},
			{"key_id has byte 0x2a", func(log *logtest.Log) { log.AddDerivedKey("merchant-*") }},
			{"lies in no namespace", func(log *logtest.Log) { log.AddDerivedKey("purchaser-1") }},
			{"lies in no namespace", createAfter(governance.WithdrawKeys(logtest.SubmitterID, merchants))},
			{"lies in no namespace", createAfter(governance.AddSubmitter("other", protocoltest.GetPublicKey(protocoltest.DeriveKey("other"))), nameCreator("merchant-", "other"))},
			{"namespace of key_id is frozen", createAfter(governance.FreezeKeys(merchants))},
			{"submitter is revoked", createAfter(governance.RevokeSubmitter(logtest.SubmitterID))},
			{`key "merchant-9" does not exist`, createAfter(governance.FreezeKeys([]string{"merchant-9"}))},
			{"is already active", func(log *logtest.Log) { log.AddDerivedKey("merchant-2") }},
			{"has its root key already", func(log *logtest.Log) { log.AddEntries(root.Append(nil)) }},
			{"not an active key", func(log *logtest.Log) { log.AddRequest("merchant-3", "new") }},
			{"max-keys of 3", func(log *logtest.Log) {
				log.AddDerivedKey("merchant-3")
				log.AddDerivedKey("merchant-4")
			}},
			{"key is frozen", func(log *logtest.Log) {
				log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys(merchants))...)
				log.AddRequest("merchant-2", "new")
			}},
		} {
			log, stateDirectory := newNamespaceLog(cluster, entries), t.TempDir()
			cluster.Serve(protocol.AllParties, log.Publish())
			if summary := assert.RequireValue(runAudit(t, cluster, stateDirectory)); summary.KeyCount != 5 {
				t.Fatalf("got %s, expected 5 keys", summary)
			}
			log.AddRequest("merchant-1", "second")
			test.violate(log)
			cluster.Serve(protocol.AllParties, log.Publish())
			checkFailure(t, cluster, stateDirectory, test.expected)
			checkFailure(t, cluster, stateDirectory, test.expected)
		}

		root.PublicKey = [32]byte(cluster.Policy.Log.PublicKey)
		cluster.Serve(protocol.AllParties, newNamespaceLog(cluster, append(slices.Clone(entries[:len(entries)-1]), root.Append(nil))).Publish())
		checkFailure(t, cluster, "", "but its ceremony generated")
	})
}

func TestAuditFromCheckpointLearnsDerivedKeysAtTheirUse(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		entries := cluster.ListNamespaceEntries(3)
		for expected, edit := range map[string]func(*receipt.RequestEntry){
			"public_key is":     func(e *receipt.RequestEntry) { e.PublicKey[0] ^= 1 },
			"previous_index is": func(e *receipt.RequestEntry) { e.PreviousIndex-- },
		} {
			log, stateDirectory := newNamespaceLog(cluster, entries), t.TempDir()
			trusted := log.Publish()
			log.AddEntries(cluster.ApproveProposal(governance.FreezeKeys([]string{"merchant-2"}))...)
			log.AddCancellation("merchant-2", "cancelled")
			log.AddDerivedKey("merchant-3")
			for _, requestID := range []string{"second", "third"} {
				log.AddRequest("merchant-1", requestID)
				log.AddRequest("merchant-3", "other "+requestID)
				cluster.Serve(protocol.AllParties, log.Publish())
				if summary := assert.RequireValue(runAuditFrom(t, cluster, trusted, stateDirectory)); summary.FirstIndex != trusted.Size {
					t.Fatalf("got %s, expected an audit from entry %d", summary, trusted.Size)
				}
			}
			log.AddRequest("merchant-1", "new", edit)
			cluster.Serve(protocol.AllParties, log.Publish())
			_, err := runAuditFrom(t, cluster, trusted, stateDirectory)
			assert.CheckErrorText(t, err, expected)
		}
	})
}

func TestAuditFromCheckpointSeesTheWholeCeremonyOfARoot(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, entries := cluster.NewLog(), cluster.ListNamespaceEntries(3)
		proposalIndex := log.GetSize()
		log.AddEntries(entries[:len(entries)-3]...)
		trusted := log.Publish()
		log.AddEntries(entries[len(entries)-3:]...)
		cluster.Serve(protocol.AllParties, log.Publish())
		if summary := assert.RequireValue(runAuditFrom(t, cluster, trusted, t.TempDir())); summary.FirstIndex != proposalIndex {
			t.Fatalf("got %s, expected an audit from entry %d", summary, proposalIndex)
		}
	})
}
