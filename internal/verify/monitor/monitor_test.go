package monitor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

var (
	faultyPair  = protocol.NewPartySet(6, 7)
	testOptions = logclient.Options{Timeout: 2 * time.Second}
	// realClockOptions is for the tests that cannot use logtest.Simulate, since they wait for a named
	// pipe. A poll waits for the last parties only for a twentieth of the timeout.
	realClockOptions = logclient.Options{Timeout: 10 * time.Minute}
)

func newTestMonitor(t *testing.T, cluster *logtest.Cluster, config Config) *Monitor {
	t.Helper()
	if config.Client == nil {
		config.Client = cluster.NewClient(testOptions)
	}
	m, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// runOnce makes one pass in a new monitor, as a new process would.
func runOnce(t *testing.T, cluster *logtest.Cluster, config Config) *Report {
	t.Helper()
	m := newTestMonitor(t, cluster, config)
	defer m.Close()
	return runPass(t, m)
}

func runPass(t *testing.T, m *Monitor) *Report {
	t.Helper()
	report, err := m.RunPass(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// checkReport asserts the accepted view, unless it is nil, and the kinds of alert.
func checkReport(t *testing.T, report *Report, accepted *logtest.View, expected ...AlertKind) {
	t.Helper()
	var kinds []AlertKind
	for _, alert := range report.Alerts {
		kinds = append(kinds, alert.Kind)
	}
	if !slices.Equal(slices.Compact(kinds), expected) {
		t.Fatalf("got alerts %+v, expected %v; parties: %+v", report.Alerts, expected, report.Parties)
	}
	if accepted != nil && (report.Size != accepted.Size || !bytes.Equal(report.Root, accepted.Root[:])) {
		t.Fatalf("accepted size %d with root %x, expected size %d with root %x", report.Size, report.Root, accepted.Size, accepted.Root)
	}
}

func checkStates(t *testing.T, report *Report, parties protocol.PartySet, expected PartyState) {
	t.Helper()
	for _, party := range parties.ListMembers() {
		if actual := report.Parties[party-1]; actual.State != expected {
			t.Errorf("got %+v, expected state %s", actual, expected)
		}
	}
}

func TestFollowsGrowingLogAcrossRestarts(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log, config := cluster.NewLog(), Config{StateDirectory: t.TempDir()}
		for _, size := range []uint64{100, 100, 128, 129, 700} {
			view := log.ExtendTo(size, "a").Publish()
			cluster.Serve(protocol.AllParties, view)
			report := runOnce(t, cluster, config)
			checkReport(t, report, view)
			checkStates(t, report, protocol.AllParties, PartyCurrent)
			if report.GetExitCode() != 0 {
				t.Fatalf("got exit code %d, expected 0", report.GetExitCode())
			}
		}
	})
}

func TestTwoFaultyPartiesRaiseNoAlert(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		stale := log.ExtendTo(100, "a").PublishAs(logtest.Quorum, time.Now().Add(-time.Hour))
		unquorate := log.ExtendTo(150, "a").PublishAs(faultyPair, time.Now())
		previous := log.ExtendTo(200, "a").Publish()
		current := log.ExtendTo(300, "a").Publish()
		falseProof := func([]byte) []byte { return []byte(`{"hashes":[]}`) }
		for name, test := range map[string]struct {
			handler  http.Handler
			expected PartyState
		}{
			"lagging":               {stale, PartyLagging},
			"closed connection":     {logtest.NewClosingHandler(), PartyUnreachable},
			"no answer":             {logtest.NewHangingHandler(), PartyUnreachable},
			"rate limit":            {logtest.NewStatusHandler(http.StatusTooManyRequests), PartyUnreachable},
			"HTML with status 502":  {logtest.NewStatusHandler(http.StatusBadGateway), PartyUnreachable},
			"HTML with status 200":  {logtest.NewStatusHandler(http.StatusOK), PartyInvalid},
			"true head, no quorum":  {unquorate, PartyInvalid},
			"false proofs":          {logtest.RewriteBodies(current, "/proof/", falseProof), PartyCurrent},
			"proofs never answered": {logtest.RoutePrefix("/proof/", logtest.NewHangingHandler(), current), PartyCurrent},
			"altered root": {logtest.RewriteBodies(current, "/checkpoint", func(note []byte) []byte {
				return bytes.Replace(note, current.Body(), previous.Body(), 1)
			}), PartyInvalid},
		} {
			t.Log(name)
			cluster.Serve(logtest.Quorum, current)
			cluster.Serve(faultyPair, test.handler)
			report := runOnce(t, cluster, Config{InitialCheckpoint: previous.Note})
			checkReport(t, report, current)
			checkStates(t, report, faultyPair, test.expected)
			checkStates(t, report, logtest.Quorum, PartyCurrent)
		}
	})
}

func TestThreeUnreachablePartiesAreUnverified(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		m := newTestMonitor(t, cluster, Config{})
		checkReport(t, runPass(t, m), nil, AlertUnverified)
		view := cluster.NewLog().Publish()
		cluster.Serve(protocol.NewPartySet(1, 2, 3, 4), view)
		report := runPass(t, m)
		checkReport(t, report, view, AlertUnverified)
		if report.GetExitCode() != 1 {
			t.Fatalf("got exit code %d, expected 1", report.GetExitCode())
		}
		cluster.Serve(logtest.Quorum, view)
		checkReport(t, runPass(t, m), view)
	})
}

func TestFrozenLogIsNotMaskedByTwoFreshCosignatures(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		frozen := log.PublishAs(logtest.Quorum, time.Now().Add(-time.Hour))
		_, freshLines, _ := bytes.Cut(log.PublishAs(faultyPair, time.Now()).Note, []byte("\n\n"))
		cluster.Serve(logtest.Quorum, frozen)
		cluster.Serve(faultyPair, logtest.RewriteBodies(frozen, "/checkpoint", func(note []byte) []byte { return append(note, freshLines...) }))
		m := newTestMonitor(t, cluster, Config{})
		report := runPass(t, m)
		checkReport(t, report, frozen, AlertFrozen)
		checkStates(t, report, protocol.AllParties, PartyCurrent)

		// An idle log has the same tree head with new cosignatures.
		cluster.Serve(protocol.AllParties, log.Publish())
		checkReport(t, runPass(t, m), frozen)
	})
}

// Two honest parties that are cut off, and a faulty one, keep cosigning an old tree.
func TestFrozenLogIsNotMaskedByThreeFreshCosignatures(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		frozen := log.PublishAs(protocol.NewPartySet(1, 2, 3, 4, 6), time.Now().Add(-time.Hour))
		oldLines := bytes.SplitAfter(frozen.Note, []byte("\n"))
		_, freshLines, _ := bytes.Cut(log.PublishAs(protocol.NewPartySet(4, 5, 7), time.Now()).Note, []byte("\n\n"))
		note := slices.Concat(append(slices.DeleteFunc(oldLines, func(line []byte) bool { return bytes.Contains(line, []byte("party-4 ")) }), freshLines)...)
		cluster.Serve(protocol.AllParties, logtest.RewriteBodies(frozen, "/checkpoint", func([]byte) []byte { return note }))
		checkReport(t, runOnce(t, cluster, Config{}), frozen, AlertFrozen)
	})
}

func TestRollbackOfAllPartiesIsNotAccepted(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		older := log.ExtendTo(100, "a").Publish()
		newer := log.ExtendTo(200, "a").Publish()
		cluster.Serve(protocol.AllParties, older)
		checkReport(t, runOnce(t, cluster, Config{InitialCheckpoint: newer.Note}), newer, AlertUnverified)
	})
}

func TestLargerCheckpointWithoutProofIsNotAccepted(t *testing.T) {
	t.Parallel()
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		older := cluster.NewLog().ExtendTo(100, "a").Publish()
		otherHistory := cluster.NewLog().ExtendTo(200, "b").Publish()
		// The proofs are valid, but for another root than the checkpoint's.
		cluster.Serve(protocol.AllParties, logtest.RoutePrefix("/proof/", cluster.NewLog().ExtendTo(200, "a").Publish(), otherHistory))
		report := runOnce(t, cluster, Config{InitialCheckpoint: older.Note})
		checkReport(t, report, older, AlertUnverified)
		checkStates(t, report, protocol.AllParties, PartyUnproven)
	})
}

func TestRecoversFromRateLimitAndErrorPagesOfAllParties(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		view := cluster.NewLog().Publish()
		for _, party := range protocol.AllParties.ListMembers() {
			var requestCount atomic.Int32
			cluster.Serve(protocol.NewPartySet(party), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch requestCount.Add(1) {
				case 1:
					logtest.NewStatusHandler(http.StatusOK).ServeHTTP(writer, request)
				case 2:
					logtest.NewStatusHandler(http.StatusTooManyRequests).ServeHTTP(writer, request)
				default:
					view.ServeHTTP(writer, request)
				}
			}))
		}
		m := newTestMonitor(t, cluster, Config{})
		checkReport(t, runPass(t, m), nil, AlertUnverified)
		checkReport(t, runPass(t, m), view)
	})
}

func TestUnusableStateIsAnError(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(100, "a").Publish())
		config := Config{Client: cluster.NewClient(testOptions), StateDirectory: t.TempDir()}
		first := newTestMonitor(t, cluster, config)
		runPass(t, first)
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), "lock") {
			t.Fatalf("second monitor on one directory: got error %v, expected a lock error", err)
		}
		first.Close()

		path := filepath.Join(config.StateDirectory, stateFileName)
		saved, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for expected, content := range map[string]string{
			"version 3":      strings.Replace(string(saved), `"version": 2`, `"version": 3`, 1),
			"damaged":        strings.Replace(string(saved), `\n100\n`, `\n101\n`, 1),
			"unexpected end": string(saved[:len(saved)/2]),
		} {
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := New(config); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("got error %v, expected %q", err, expected)
			}
		}
	})
}

func TestAlertsReachMetricsAndOutput(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		cluster.Serve(protocol.AllParties, cluster.NewLog().ExtendTo(100, "a").Publish())
		cluster.Serve(protocol.NewPartySet(7), cluster.NewLog().ExtendTo(100, "b").PublishAs(protocol.NewPartySet(7), time.Now()))
		registry := prometheus.NewRegistry()
		report := runOnce(t, cluster, Config{Metrics: registry})

		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		values := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.Metric {
				name := strings.TrimPrefix(family.GetName(), "custody_monitor_")
				for _, label := range metric.Label {
					name += " " + label.GetValue()
				}
				values[name] = metric.GetGauge().GetValue()
			}
		}
		for name, expected := range map[string]float64{
			"tree_size": 100, "alert fork": 1, "alert frozen": 0, "party_state party-7 forked": 1,
			"party_proven_faulty party-7": 1, "party_proven_faulty party-6": 0,
		} {
			if actual, found := values[name]; !found || actual != expected {
				t.Errorf("metric %q is %v (found: %t), expected %v", name, actual, found, expected)
			}
		}

		var output bytes.Buffer
		assert.RequireNoError(t, (&Printer{Output: &output, UseJSON: true}).PrintReport(report))
		var decoded Report
		if err := json.Unmarshal(output.Bytes(), &decoded); err != nil || fmt.Sprint(decoded.Alerts) != fmt.Sprint(report.Alerts) {
			t.Errorf("got JSON %s and error %v, expected alerts %v", &output, err, report.Alerts)
		}
		output.Reset()
		printer := &Printer{Output: &output}
		assert.RequireNoError(t, printer.PrintReport(report))
		assert.RequireNoError(t, printer.PrintReport(report))
		if strings.Count(output.String(), "ALERT fork") != 1 || !strings.Contains(output.String(), "[party-7]") {
			t.Errorf("got text %q, expected one alert that names party-7", &output)
		}
	})
}

func BenchmarkRunPass(b *testing.B) {
	cluster := logtest.NewCluster(b)
	log := cluster.NewLog()
	initial := log.ExtendTo(1000, "a").Publish()
	cluster.Serve(protocol.AllParties, log.ExtendTo(100_000, "a").Publish())
	client := cluster.NewClient(logclient.Options{})
	for b.Loop() {
		m, err := New(Config{Client: client, InitialCheckpoint: initial.Note})
		if err != nil {
			b.Fatal(err)
		}
		if report, err := m.RunPass(b.Context()); err != nil || report.GetExitCode() != 0 {
			b.Fatalf("got report %+v and error %v", report, err)
		}
	}
}
