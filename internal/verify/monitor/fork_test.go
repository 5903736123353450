package monitor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// checkCulprits asserts that the report's alerts name exactly expected.
func checkCulprits(t *testing.T, report *Report, expected protocol.PartySet) {
	t.Helper()
	var names []string
	for _, alert := range report.Alerts {
		names = append(names, alert.Parties...)
	}
	slices.Sort(names)
	if actual := strings.Join(slices.Compact(names), ", "); actual != expected.String() {
		t.Fatalf("alerts name %q, expected %q", actual, expected)
	}
}

func TestForkNamesItsCosignersAtAnySize(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		honest := cluster.NewLog().ExtendTo(300, "a").Publish()
		forkedLog := cluster.NewLog().ExtendTo(100, "a")
		for _, size := range []uint64{101, 128, 256, 299, 300, 301, 512, 900} {
			for _, faultyParties := range []protocol.PartySet{protocol.NewPartySet(7), protocol.NewPartySet(2), protocol.NewPartySet(5, 6)} {
				t.Logf("size %d by %v", size, faultyParties)
				cluster.Serve(protocol.AllParties, honest)
				cluster.Serve(faultyParties, forkedLog.ExtendTo(size, "b").PublishAs(faultyParties, time.Now()))
				config := Config{StateDirectory: t.TempDir()}
				report := runOnce(t, cluster, config)
				checkReport(t, report, honest, AlertFork)
				checkCulprits(t, report, faultyParties)
				checkStates(t, report, faultyParties, PartyForked)

				evidence, err := LoadEvidence(report.Alerts[0].EvidenceFile)
				if err != nil {
					t.Fatal(err)
				}
				verdict, err := evidence.Verify(cluster.Policy)
				if err != nil || uint64(verdict.Culprits) != uint64(faultyParties) || uint64(verdict.Equivocators) != uint64(faultyParties&logtest.Quorum) {
					t.Fatalf("got verdict %+v and error %v, expected culprits %v", verdict, err, faultyParties)
				}

				// The evidence outlasts a restart and the end of the misbehaviour.
				cluster.Serve(protocol.AllParties, honest)
				if report := runOnce(t, cluster, config); report.GetExitCode() != 3 || len(report.Alerts) != 1 {
					t.Fatalf("after a restart: got alerts %+v, expected one fork", report.Alerts)
				}
			}
		}
	})
}

func TestLargerForkIsProvenWhenLogReachesItsSize(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		for name, fork := range map[string]http.Handler{
			"withheld proofs": logtest.RoutePrefix("/proof/", http.NotFoundHandler(), cluster.NewLog().ExtendTo(400, "b").PublishAs(faultyPair, time.Now())),
			"false future":    cluster.NewLog().ExtendTo(300, "a").ExtendTo(400, "b").PublishAs(faultyPair, time.Now()),
		} {
			t.Log(name)
			log, config := cluster.NewLog(), Config{StateDirectory: t.TempDir()}
			view := log.ExtendTo(300, "a").Publish()
			cluster.Serve(logtest.Quorum, view)
			cluster.Serve(faultyPair, fork)
			report := runOnce(t, cluster, config)
			checkReport(t, report, view, AlertUnconfirmed)
			checkCulprits(t, report, 0)

			view = log.ExtendTo(500, "a").Publish()
			cluster.Serve(protocol.AllParties, view)
			report = runOnce(t, cluster, config)
			checkReport(t, report, view, AlertFork)
			checkCulprits(t, report, faultyPair)
		}
	})
}

func TestByzantinePartiesCannotBlameHonestParty(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, victim := cluster.NewLog(), protocol.NewPartySet(1)
		current := log.ExtendTo(300, "a").Publish()
		cluster.Serve(logtest.Quorum, current)
		forked := cluster.NewLog().ExtendTo(400, "b").PublishAs(faultyPair, time.Now())

		// Signature lines of honest parties, copied onto a fork, are invalid there.
		_, honestLines, _ := bytes.Cut(current.Note, []byte("\n\n"))
		cluster.Serve(faultyPair, logtest.RewriteBodies(forked, "/checkpoint", func(note []byte) []byte { return append(note, honestLines...) }))
		report := runOnce(t, cluster, Config{})
		checkReport(t, report, current, AlertFork)
		checkCulprits(t, report, faultyPair)

		// The Byzantine parties replay an honest cosignature that has no quorum yet, with the
		// proofs of another tree.
		cluster.Serve(faultyPair, logtest.RoutePrefix("/proof/", forked, log.ExtendTo(400, "a").PublishAs(victim, time.Now())))
		m := newTestMonitor(t, cluster, Config{})
		report = runPass(t, m)
		checkReport(t, report, current, AlertUnconfirmed)
		checkCulprits(t, report, 0)
		later := log.ExtendTo(450, "a").Publish()
		cluster.Serve(logtest.Quorum, later)
		checkReport(t, runPass(t, m), later)
	})
}

func TestForkBeyondFaultModelNamesOnlyEquivocators(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, forkedLog := cluster.NewLog(), cluster.NewLog().ExtendTo(100, "a")
		common := log.ExtendTo(100, "a").Publish()
		view := log.ExtendTo(300, "a").Publish()
		cluster.Serve(logtest.Quorum, view)

		cluster.Serve(faultyPair, forkedLog.ExtendTo(200, "b").PublishAs(protocol.NewPartySet(5, 6, 7), time.Now()))
		checkCulprits(t, runOnce(t, cluster, Config{}), protocol.NewPartySet(5))

		// With two quorums, the monitor accepts neither.
		cluster.Serve(faultyPair, forkedLog.ExtendTo(400, "b").PublishAs(protocol.NewPartySet(3, 4, 5, 6, 7), time.Now()))
		report := runOnce(t, cluster, Config{InitialCheckpoint: common.Note})
		checkReport(t, report, common, AlertFork, AlertUnverified)
		checkCulprits(t, report, protocol.NewPartySet(3, 4, 5))
		if report := runOnce(t, cluster, Config{}); report.Root != nil || report.GetExitCode() != 3 {
			t.Fatalf("without a saved checkpoint: got %+v, expected a fork and no root", report)
		}

		// All parties switch to the other history.
		cluster.Serve(protocol.AllParties, forkedLog.PublishAs(protocol.NewPartySet(3, 4, 5, 6, 7), time.Now()))
		report = runOnce(t, cluster, Config{InitialCheckpoint: view.Note})
		checkReport(t, report, view, AlertFork, AlertUnverified)
		checkCulprits(t, report, protocol.NewPartySet(3, 4, 5))
	})
}

func TestUnconfirmedCheckpointsAreBounded(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		cluster.Serve(protocol.AllParties, view)
		m, faultyParties := newTestMonitor(t, cluster, Config{}), protocol.NewPartySet(7)
		for i := range uint64(3 * maxUnconfirmedPerSource) {
			note := cluster.SignCheckpoint(1<<62+i, view.Root, faultyParties, time.Now())
			cluster.Serve(faultyParties, logtest.RewriteBodies(view, "/checkpoint", func([]byte) []byte { return note }))
			checkReport(t, runPass(t, m), view, AlertUnconfirmed)
		}
		if len(m.unconfirmed) != maxUnconfirmedPerSource || m.unconfirmed[0].checkpoint.Size != 1<<62 {
			t.Fatalf("got unconfirmed checkpoints %+v, expected the first %d", m.unconfirmed, maxUnconfirmedPerSource)
		}
	})
}

// targetedTransport marks the requests of the monitors that the Byzantine parties deceive.
type targetedTransport struct{ http.RoundTripper }

func (t targetedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("X-Targeted", "1")
	return t.RoundTripper.RoundTrip(request)
}

func TestSplitViewServedToHalfOfMonitors(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		const monitorCount = 40
		cluster := logtest.NewMemoryCluster(t)
		log, random := cluster.NewLog(), rand.New(rand.NewPCG(1, 1))
		var initialViews []*logtest.View
		for range monitorCount {
			initialViews = append(initialViews, log.ExtendTo(max(log.GetSize(), 50)+random.Uint64N(20), "a").PublishAs(logtest.Quorum, time.Now().Add(-time.Hour)))
		}
		current := log.ExtendTo(1000, "a").Publish()
		transport := http.DefaultTransport.(*http.Transport).Clone()
		defer transport.CloseIdleConnections()
		clients := []*logclient.Client{
			cluster.NewClient(logclient.Options{Transport: transport, Timeout: time.Minute}),
			cluster.NewClient(logclient.Options{Transport: targetedTransport{transport}, Timeout: time.Minute}),
		}
		for _, faultyParties := range []protocol.PartySet{protocol.NewPartySet(3), protocol.NewPartySet(1, 7)} {
			for name, test := range map[string]struct {
				view     *logtest.View
				culprits protocol.PartySet
			}{
				"stale":        {initialViews[0], 0},
				"smaller fork": {cluster.NewLog().ExtendTo(900, "a").ExtendTo(950, "b").PublishAs(faultyParties, time.Now()), faultyParties},
				"larger fork":  {cluster.NewLog().ExtendTo(900, "a").ExtendTo(1100, "b").PublishAs(faultyParties, time.Now()), faultyParties},
			} {
				t.Logf("%s by %v", name, faultyParties)
				cluster.Serve(protocol.AllParties, current)
				cluster.Serve(faultyParties, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Header.Get("X-Targeted") != "" {
						test.view.ServeHTTP(writer, request)
					} else {
						current.ServeHTTP(writer, request)
					}
				}))
				reports, errs := make([]*Report, monitorCount), make([]error, monitorCount)
				var passes sync.WaitGroup
				for i := range reports {
					m := newTestMonitor(t, cluster, Config{Client: clients[i%2], InitialCheckpoint: initialViews[i].Note})
					passes.Go(func() { reports[i], errs[i] = m.RunPass(t.Context()) })
				}
				passes.Wait()
				for i, report := range reports {
					switch {
					case errs[i] != nil:
						t.Fatal(errs[i])
					case i%2 == 1 && test.culprits != 0:
						checkReport(t, report, current, AlertFork)
						checkCulprits(t, report, test.culprits)
					default:
						checkReport(t, report, current)
					}
				}
			}
		}
	})
}

// createEvidence returns valid evidence against party 7, and the honest log's
// view at the forked size.
func createEvidence(t testing.TB, cluster *logtest.Cluster) (*Evidence, *logtest.View) {
	log := cluster.NewLog()
	prefixView := log.ExtendTo(100, "a").Publish()
	cluster.Serve(protocol.AllParties, log.ExtendTo(300, "a").Publish())
	cluster.Serve(protocol.NewPartySet(7), cluster.NewLog().ExtendTo(100, "b").PublishAs(protocol.NewPartySet(7), time.Now()))
	m, err := New(Config{Client: cluster.NewClient(testOptions)})
	if err == nil {
		_, err = m.RunPass(t.Context())
	}
	if err != nil || len(m.forks) != 1 {
		t.Fatalf("got error %v, expected one fork", err)
	}
	return m.forks[0].Evidence, prefixView
}

func TestAlteredEvidenceIsRejected(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		original, prefixView := createEvidence(t, cluster)
		for name, edit := range map[string]func(*Evidence){
			"consistent checkpoints": func(e *Evidence) { e.Smaller = string(prefixView.Note) },
			"false prefix root":      func(e *Evidence) { e.Smaller, e.PrefixRoot = string(prefixView.Note), make([]byte, 32) },
			"short prefix root":      func(e *Evidence) { e.PrefixRoot = nil },
			"truncated proof":        func(e *Evidence) { e.ConsistencyProof = e.ConsistencyProof[1:] },
			"swapped checkpoints":    func(e *Evidence) { e.Smaller, e.Larger = e.Larger, e.Smaller },
			"renamed cosigner":       func(e *Evidence) { e.Smaller = strings.Replace(e.Smaller, "party-7", "party-1", 1) },
			"reference without a quorum": func(e *Evidence) {
				e.Larger = e.Larger[:strings.Index(e.Larger, "— party-5")]
			},
		} {
			evidence := *original
			edit(&evidence)
			if verdict, err := evidence.Verify(cluster.Policy); err == nil {
				t.Errorf("%s: got verdict %+v, expected an error", name, verdict)
			}
		}
	})
}

// Anybody can remove cosignatures from a published checkpoint, so the honest side may have only two.
func TestRetiredKeysCannotBlameHonestParties(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, honestPair := cluster.NewLog().ExtendTo(200, "a"), protocol.NewPartySet(6, 7)
		honestView := cluster.NewLog().ExtendTo(100, "a").PublishAs(honestPair, time.Now())
		next := cluster.Genesis.NewSuccessor(&cluster.Genesis.Parties)
		for _, party := range logtest.Quorum.ListMembers() {
			next.GetParty(party).CosignerKey = protocoltest.GetPublicKey(protocoltest.DeriveKey(fmt.Sprint("successor of ", party)))
		}
		nextPolicy := assert.RequireValue(epochs.ExtendPolicy(cluster.Policy, log.AddEpochEntry(next), protocol.AllParties))

		forgedNote := string(cluster.SignCheckpoint(honestView.Size, [32]byte{1}, logtest.Quorum, time.Now()))
		evidence := Evidence{Smaller: forgedNote, Larger: string(honestView.Note), PrefixRoot: honestView.Root[:]}
		// A checkpoint with the log key's signature had its quorum while those keys were current.
		if verdict := assert.RequireValue(evidence.Verify(nextPolicy)); uint64(verdict.Culprits) != uint64(honestPair) {
			t.Errorf("with the log key's signature: got verdict %+v, expected culprits %v", verdict, honestPair)
		}
		evidence.Smaller = regexp.MustCompile(`— `+regexp.QuoteMeta(cluster.Policy.Log.Name)+` .*\n`).ReplaceAllString(forgedNote, "")
		if verdict, err := evidence.Verify(nextPolicy); err == nil {
			t.Errorf("without the log key's signature: got verdict %q, expected an error", verdict.Describe(nextPolicy))
		} else {
			assert.CheckErrorText(t, err, "custody setup update")
		}
	})
}

func FuzzVerifyEvidence(f *testing.F) {
	cluster := logtest.NewCluster(f)
	original, _ := createEvidence(f, cluster)
	seed, err := json.Marshal(original)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var evidence Evidence
		if json.Unmarshal(data, &evidence) != nil {
			return
		}
		if verdict, err := evidence.Verify(cluster.Policy); err == nil && !slices.Equal(cluster.Policy.ListNames(verdict.Culprits), []string{"party-7"}) {
			t.Fatalf("got verdict %+v, expected only party-7", verdict)
		}
	})
}
