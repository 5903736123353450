package audit

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func runAudit(t *testing.T, cluster *logtest.Cluster, stateDirectory string) (*Summary, error) {
	return RunWithClient(t.Context(), cluster.NewClient(logclient.Options{Timeout: 2 * time.Second}), Options{StateDirectory: stateDirectory})
}

func checkSound(t *testing.T, cluster *logtest.Cluster, stateDirectory string, view *logtest.View) *Summary {
	t.Helper()
	summary, err := runAudit(t, cluster, stateDirectory)
	if err != nil {
		t.Fatal(err)
	}
	requestCount := view.Size - uint64(len(cluster.ListSetUpEntries()))
	if summary.Size != view.Size || !bytes.Equal(summary.Root, view.Root[:]) || summary.RequestCount != requestCount || summary.KeyCount != 3 || summary.ProposalCount != 2 {
		t.Fatalf("got %+v, expected size %d with %d requests, 3 keys and 2 proposals", summary, view.Size, requestCount)
	}
	return summary
}

func checkFailure(t *testing.T, cluster *logtest.Cluster, stateDirectory, expected string) {
	t.Helper()
	if _, err := runAudit(t, cluster, stateDirectory); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected %q", err, expected)
	}
}

func TestAuditsLargestCheckpointDespiteFaultyParties(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		cluster.Serve(protocol.AllParties, log.ExtendTo(100, "a").Publish())
		view := log.ExtendTo(20_000, "a").Publish()
		cluster.Serve(protocol.NewPartySet(3), view)
		cluster.Serve(protocol.NewPartySet(4), logtest.RewriteBodies(view, "/tile/entries/", logtest.FlipLastBit))
		cluster.Serve(protocol.NewPartySet(5), cluster.NewLog().ExtendTo(30_000, "b").PublishAs(protocol.NewPartySet(4, 5), time.Now()))
		cluster.Serve(protocol.NewPartySet(6), logtest.NewClosingHandler())
		warnings := strings.Join(checkSound(t, cluster, "", view).Warnings, "\n")
		for _, party := range protocol.AllParties.ListMembers() {
			if strings.Contains(warnings, party.String()) != (party >= 4 && party <= 6) {
				t.Errorf("got warnings %q, expected them to name parties 4 to 6", warnings)
			}
		}
	})
}

func TestEveryViolationFailsAuditAlsoAfterResuming(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		editRequest := func(edit func(*receipt.RequestEntry)) func(*logtest.Log) {
			return func(log *logtest.Log) { log.AddRequest("key-0", "new", edit) }
		}
		activate := func(keyID string) []byte {
			return (&receipt.ActivationEntry{TimestampMS: logtest.TimestampMS, KeyID: []byte(keyID)}).Append(nil)
		}
		addAfter := func(operation governance.Operation) func(*logtest.Log) {
			return func(log *logtest.Log) {
				log.AddEntries(cluster.ApproveProposal(operation)...)
				log.AddRequest("key-0", "new")
			}
		}
		grant := cluster.ApproveProposal(governance.AddSubmitter("other", protocoltest.GetPublicKey(protocoltest.DeriveKey("other"))))
		for name, test := range map[string]struct {
			violate  func(*logtest.Log)
			expected string
		}{
			"repeated request ID": {func(log *logtest.Log) { log.AddRequest("key-1", "a-99") }, "entries 99 and 300 have the same request ID"},
			"cancelled request":   {func(log *logtest.Log) { log.AddCancellation("key-1", "a-99") }, "entries 99 and 300 have the same request ID"},
			"request after cancellation": {func(log *logtest.Log) {
				log.AddCancellation("key-1", "new")
				log.AddRequest("key-0", "new")
			}, "entries 300 and 301 have the same request ID"},
			"cancellation without grant": {func(log *logtest.Log) { log.AddCancellation("key-9", "new") }, "entry 300: request"},
			"invalid request ID":         {func(log *logtest.Log) { log.AddRequest("key-1", "a\x00") }, "entry 300: request_id"},
			"skipped chain entry":        {editRequest(func(e *receipt.RequestEntry) { e.PreviousIndex -= 3 }), "entry 300: previous_index is 294"},
			"other public key":           {editRequest(func(e *receipt.RequestEntry) { e.PublicKey[0] ^= 1 }), "entry 300: public_key"},
			"decreasing timestamp":       {editRequest(func(e *receipt.RequestEntry) { e.TimestampMS-- }), "entry 300: timestamp_ms"},
			"unknown submitter":          {editRequest(func(e *receipt.RequestEntry) { e.SubmitterID = []byte("other") }), "entry 300: request"},
			"unknown key":                {func(log *logtest.Log) { log.AddRequest("key-9", "new") }, "entry 300: request"},
			"frozen key":                 {addAfter(governance.FreezeKeys([]string{"key-0"})), "entry 302: request"},
			"revoked submitter":          {addAfter(governance.RevokeSubmitter(logtest.SubmitterID)), "entry 302: request"},
			"second activation":          {func(log *logtest.Log) { log.AddEntries(activate("key-0")) }, "entry 300: "},
			"unapproved key":             {func(log *logtest.Log) { log.AddEntries(activate("key-9")) }, "entry 300: "},
			"key without ceremony": {func(log *logtest.Log) {
				log.AddEntries(append(cluster.ApproveProposal(governance.CreateKeys([]string{"key-9"})), activate("key-9"))...)
			}, "no completed ceremony"},
			"forged approval":   {func(log *logtest.Log) { log.AddEntries(grant[0], logtest.FlipLastBit(bytes.Clone(grant[1]))) }, "entry 301: "},
			"replayed proposal": {func(log *logtest.Log) { log.AddEntries(slices.Concat(grant, grant)...) }, "entry 303: "},
			"unknown type":      {func(log *logtest.Log) { log.AddEntries([]byte{64, 0, 0, 0, 0, 0, 0, 0, 1}) }, "unknown type 64"},
		} {
			t.Log(name)
			log, stateDirectory := cluster.NewLog(), t.TempDir()
			view := log.ExtendTo(300, "a").Publish()
			cluster.Serve(protocol.AllParties, view)
			checkSound(t, cluster, stateDirectory, view)
			test.violate(log)
			cluster.Serve(protocol.AllParties, log.Publish())
			checkFailure(t, cluster, "", test.expected)
			checkFailure(t, cluster, stateDirectory, test.expected)
			checkFailure(t, cluster, stateDirectory, test.expected)
		}
	})
}

func TestCountsCancellationsAcrossRuns(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		log := cluster.NewLog()
		for expected := uint64(1); expected <= 2; expected++ {
			log.AddCancellation("key-0", fmt.Sprint("cancelled-", expected))
			cluster.Serve(protocol.AllParties, log.ExtendTo(100*expected, "a").Publish())
			if summary, err := runAudit(t, cluster, stateDirectory); err != nil || summary.CancellationCount != expected {
				t.Fatalf("got %+v and error %v, expected %d cancellations", summary, err, expected)
			}
		}
	})
}

func TestGenesisAndLogKeyMustMatchPolicy(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		otherCosigner, otherOrigin := *cluster.Genesis, *cluster.Genesis
		otherCosigner.GetParty(7).CosignerKey = otherCosigner.GetParty(7).OperatorKey
		otherOrigin.Origin = "example.com/other"
		for expected, genesis := range map[string]*protocol.Membership{
			"key of party-7": &otherCosigner, "genesis has origin": &otherOrigin, "no completed ceremony of the log key": cluster.Genesis,
		} {
			log := cluster.NewEmptyLog()
			log.AddEntries(genesis.MarshalStartEntry(1))
			cluster.Serve(protocol.AllParties, log.Publish())
			checkFailure(t, cluster, "", expected)
		}

		otherPolicy := *cluster.Policy
		otherPolicy.Log.PublicKey = cluster.Genesis.GetParty(1).OperatorKey
		state := newChecker(&otherPolicy)
		for index, entry := range cluster.ListSetUpEntries() {
			if err := state.checkEntry(uint64(index), entry); err != nil {
				t.Fatal(err)
			}
		}
		if err := state.checkLogKey(); err == nil {
			t.Fatal("accepted a log key that no ceremony generated")
		}
	})
}

func TestForkFailsAudit(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view, stateDirectory := cluster.NewLog().ExtendTo(300, "a").Publish(), t.TempDir()
		cluster.Serve(protocol.AllParties, view)
		checkSound(t, cluster, stateDirectory, view)
		fork := cluster.NewLog().ExtendTo(400, "b").Publish()
		cluster.Serve(protocol.NewPartySet(1), fork)
		checkFailure(t, cluster, "", "forked")
		cluster.Serve(protocol.AllParties, fork)
		checkFailure(t, cluster, stateDirectory, "forked")
	})
}

func TestOldCheckpointFailsAuditUnlessAPartyHasARecentOne(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster, stateDirectory := logtest.NewMemoryCluster(t), t.TempDir()
		log := cluster.NewLog().ExtendTo(300, "a")
		oldView := log.PublishAs(logtest.Quorum, time.Now().Add(-time.Hour))
		// The other parties answer with status 503, or a cache in front of them has the same note.
		for _, parties := range []protocol.PartySet{protocol.NewPartySet(7), protocol.AllParties} {
			cluster.Serve(parties, oldView)
			summary, err := runAudit(t, cluster, stateDirectory)
			assert.CheckErrorText(t, err, "may have later entries")
			if summary == nil || summary.Size != oldView.Size {
				t.Fatalf("got summary %+v, expected one of size %d beside the error", summary, oldView.Size)
			}
		}
		recentView := log.Publish()
		cluster.Serve(protocol.AllParties, logtest.NewClosingHandler())
		cluster.Serve(protocol.NewPartySet(1), oldView)
		cluster.Serve(protocol.NewPartySet(2), recentView)
		checkSound(t, cluster, stateDirectory, recentView)
	})
}

func TestForkOfSlowPartyFailsAudit(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(300, "a").Publish())
		// A poll waits a fifth of the timeout after the quorum.
		cluster.Serve(protocol.NewPartySet(1), logtest.DelayCheckpoint(cluster.NewLog().ExtendTo(200, "b").Publish(), 1200*time.Millisecond))
		_, err := RunWithClient(t.Context(), cluster.NewClient(logclient.Options{}), Options{})
		assert.CheckErrorText(t, err, "forked")
	})
}

func TestResumesFromCheckpointWhoseQuorumHadRetiredKey(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, stateDirectory := cluster.NewLog(), t.TempDir()
		cluster.Serve(protocol.AllParties, log.ExtendTo(300, "a").Publish())
		assert.RequireValue(runAudit(t, cluster, stateDirectory))
		nextPolicy, _ := cluster.NewLog().ExtendTo(200, "a").ReplaceCosigner(1)
		scan, err := openScanner(nextPolicy, Options{StateDirectory: stateDirectory})
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, scan.closeDirectory())
		if scan.nextIndex != 300 {
			t.Errorf("resumed at index %d, expected 300", scan.nextIndex)
		}
	})
}

// testdata/version1 is what the release before the monitor's checksums wrote on a real cluster.
func TestReleasedStateLoadsWhole(t *testing.T) {
	stateDirectory := t.TempDir()
	assert.RequireNoError(t, os.CopyFS(stateDirectory, os.DirFS("testdata/version1")))
	scan, err := openScanner(assert.RequireValue(receipt.LoadPolicy("testdata/version1-policy.txt")), Options{StateDirectory: stateDirectory})
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, scan.closeDirectory())
	if scan.nextIndex != 84 || scan.checkpoint.Size != 84 || scan.checker.requestCount != 4 || len(scan.checker.headIndexes) != 4 {
		t.Errorf("loaded index %d, size %d, %d requests and %d keys, expected 84, 84, 4 and 4", scan.nextIndex, scan.checkpoint.Size, scan.checker.requestCount, len(scan.checker.headIndexes))
	}
}

func TestResumesAfterFailedDownloadAndCrash(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, stateDirectory := cluster.NewLog(), t.TempDir()
		view := log.ExtendTo(3000, "a").Publish()
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/tile/entries/005", http.NotFoundHandler(), view))
		checkFailure(t, cluster, stateDirectory, "read entries from index 1280")

		// A crash leaves bytes beyond the saved extents.
		paths, err := filepath.Glob(filepath.Join(stateDirectory, "[ci]*"))
		if err != nil || len(paths) < 200 {
			t.Fatalf("found %d spill files, error %v", len(paths), err)
		}
		for _, path := range paths {
			editFile(t, path, func(content []byte) []byte { return slices.Concat(content, content, []byte("torn")) })
		}
		view = log.ExtendTo(4000, "a").Publish()
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/tile/entries/004", http.NotFoundHandler(), view))
		for _, expected := range []uint64{1280, 4000} {
			if actual := checkSound(t, cluster, stateDirectory, view).ResumedSize; actual != expected {
				t.Fatalf("resumed at size %d, expected %d", actual, expected)
			}
		}

		cluster.Serve(protocol.AllParties, log.ExtendTo(20_000, "a").Publish())
		for _, path := range []string{paths[1], paths[0], filepath.Join(stateDirectory, stateFileName)} {
			editFile(t, path, func(content []byte) []byte { content[len(content)/8] ^= 1; return content })
			checkFailure(t, cluster, stateDirectory, filepath.Base(path)+" fails its checksum")
		}
	})
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, edit(content), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func newIDSet(directory string, tableRecords int) *idSet {
	set := &idSet{tableRecords: tableRecords}
	for i := range set.buckets {
		set.buckets[i].file.path = filepath.Join(directory, fmt.Sprint(i))
	}
	return set
}

func TestFindsDuplicateInBucketLargerThanTable(t *testing.T) {
	const recordCount = 11
	for first := uint64(1); first <= recordCount; first++ {
		// If first equals second, there is no duplicate.
		for second := first; second <= recordCount; second++ {
			set := newIDSet(t.TempDir(), 4)
			for index := uint64(1); index <= recordCount; index++ {
				// All fingerprints share the bucket and the table slot.
				id := fingerprint{11: byte(index)}
				if index == second {
					id[11] = byte(first)
				}
				if err := set.addRequest(id, index); err != nil {
					t.Fatal(err)
				}
			}
			expected := "<nil>"
			if first != second {
				expected = fmt.Sprintf("entries %d and %d have the same request ID, or spellings of one UUID", first, second)
			}
			if err := set.checkUniqueness(t.Context(), func() {}); fmt.Sprint(err) != expected {
				t.Fatalf("got error %v, expected %s", err, expected)
			}
		}
	}
}

// BenchmarkAudit takes the log's size from -benchtime, as in 10000000x. The
// seven log servers run in the same process and share one store.
func BenchmarkAudit(b *testing.B) {
	cluster := logtest.NewCluster(b)
	cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(uint64(b.N), "benchmark-request").Publish())
	b.ResetTimer()
	if _, err := Run(b.Context(), cluster.Policy, Options{StateDirectory: b.TempDir()}); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "entries/s")
}

// BenchmarkUniqueness spills and checks the number of IDs given by -benchtime.
func BenchmarkUniqueness(b *testing.B) {
	set := newIDSet(b.TempDir(), maxTableRecords)
	for index := range uint64(b.N) {
		id := [5]byte{byte(index), byte(index >> 8), byte(index >> 16), byte(index >> 24), byte(index >> 32)}
		if err := set.addRequest(set.computeFingerprint(id[:]), index+1); err != nil {
			b.Fatal(err)
		}
	}
	spillDuration := b.Elapsed()
	if err := set.checkUniqueness(b.Context(), func() {}); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(spillDuration.Seconds(), "spill-s")
	b.ReportMetric((b.Elapsed() - spillDuration).Seconds(), "check-s")
}

func TestEpochOfLogMustBeProven(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, parties := cluster.NewLog(), cluster.Genesis.Parties
		parties[6].Address = "moved.example:1"
		log.AddEntries(cluster.ApproveProposal(governance.ChangeMembers(cluster.Genesis, &parties))...)
		proof := log.AddEpochEntry(cluster.Genesis.NewSuccessor(&parties))
		view := log.ExtendTo(200, "a").Publish()
		cluster.Serve(protocol.AllParties, view)
		checkFailure(t, cluster, "", "/epochs/1")
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/epochs/1", logtest.NewProofHandler(proof), view))
		assert.RequireValue(runAudit(t, cluster, ""))
	})
}

// Other clients of tlog-tiles build their inclusion proofs from these tiles.
func TestAlteredTilesOfLeafHashesAreReported(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().ExtendTo(20_000, "a").Publish()
		// The partial tile is intact, so only a download of the full ones shows the fault.
		altering := logtest.RoutePrefix("/tile/0/078.p/", view, logtest.RewriteBodies(view, "/tile/0/", logtest.FlipLastBit))
		cluster.Serve(protocol.AllParties, altering)
		checkFailure(t, cluster, "", "of level 0 does not match its parent tile")
		cluster.Serve(protocol.NewPartySet(1), view)
		if warnings := strings.Join(checkSound(t, cluster, "", view).Warnings, "\n"); !strings.Contains(warnings, "served data that does not match") || strings.Contains(warnings, "party-1 served") {
			t.Errorf("got warnings %q, expected them to name altering parties and not party-1", warnings)
		}
	})
}
