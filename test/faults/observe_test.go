package faults

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// Lines of a replica's log.
var (
	staleLine      = regexp.MustCompile(`recovery state changed.*"stale":true`)
	caughtUpLine   = regexp.MustCompile(`recovery state changed.*"caught_up":true`)
	corruptionLine = regexp.MustCompile(`the vote log is damaged|truncating the block store|discarding the snapshot`)
)

func (r *run) requireLogLine(logs cluster.FollowedLogs, expected *regexp.Regexp) {
	if err := logs.CheckMatch(expected); err != nil {
		r.t.Error(err)
	}
}

func (r *run) fetchReport(id protocol.PartyID) (report *status.Report) {
	cluster.WaitUntil(r.t, "the status of "+id.String(), func() (err error) {
		report, err = clusterstatus.FetchReport(r.t.Context(), r.GetParty(id).PublicURL, id)
		return err
	})
	return report
}

// metrics maps each series, with its labels as they are served, to its value.
type metrics map[string]float64

func (r *run) fetchMetrics(process *devnet.Process) metrics {
	var body []byte
	cluster.WaitUntil(r.t, "the metrics of "+process.Name, func() (err error) {
		body, err = clusterstatus.FetchBody(r.t.Context(), process.AdminURL+"/metrics")
		return err
	})
	return parseMetrics(string(body))
}

// gatherSDKMetrics returns the series of the SDK that carries the load.
func (r *run) gatherSDKMetrics() metrics {
	if r.scenario.usesGateway {
		return r.fetchMetrics(r.Gateway)
	}
	response := httptest.NewRecorder()
	promhttp.HandlerFor(r.sdkRegistry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return parseMetrics(response.Body.String())
}

func parseMetrics(body string) metrics {
	values := make(metrics)
	for line := range strings.Lines(body) {
		series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[series] = value
		}
	}
	return values
}

// readMetric returns the value of a series that must exist.
func (r *run) readMetric(process *devnet.Process, series string) float64 {
	value, found := r.fetchMetrics(process)[series]
	if !found {
		r.t.Fatalf("%s has no series %s", process.Name, series)
	}
	return value
}

// sumHonestMetrics adds up the series of the honest parties' replicas and signers.
// It includes those of the load's SDK, with sdkPrefix.
func (r *run) sumHonestMetrics() metrics {
	totals := make(metrics)
	for series, value := range r.gatherSDKMetrics() {
		totals[sdkPrefix+series] = value
	}
	for _, id := range r.getHonestParties().ListMembers() {
		for _, process := range r.GetParty(id).ListProcesses() {
			for series, value := range r.fetchMetrics(process) {
				totals[series] += value
			}
		}
	}
	return totals
}

// downloadLog returns the entries of the checkpoint of the last party, which is never faulty.
func (r *run) downloadLog() (entries [][]byte) {
	policy, err := receipt.ParsePolicy(r.Policy)
	cluster.RequireNoError(r.t, err)
	logClient, err := logclient.New(policy, logclient.Options{Timeout: cluster.Timeout})
	cluster.RequireNoError(r.t, err)
	defer logClient.Close()
	checkpoint := r.GetCheckpoint(r.t, protocol.PartyCount, r.fetchReport(protocol.PartyCount).TreeSize)
	tree, err := logClient.OpenTree(r.t.Context(), checkpoint.Checkpoint, logclient.Sources{})
	cluster.RequireNoError(r.t, err)
	for bundleIndex := uint64(0); uint64(len(entries)) < checkpoint.Size; bundleIndex++ {
		bundle, err := tree.FetchBundle(r.t.Context(), bundleIndex)
		cluster.RequireNoError(r.t, err)
		entries = append(entries, bundle...)
	}
	return entries
}
