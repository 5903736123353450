package faults

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

// proxyBinaryVariable names a prebuilt byzantineproxy to use instead of building one.
const proxyBinaryVariable = "CUSTODY_TEST_PROXY_BINARY"

// proxyProcess is the proxy process in front of one party's replica.
type proxyProcess struct {
	process    *devnet.Process
	controlURL string
}

// insertProxy configures a proxy process for plan, and does not start it.
func (r *run) insertProxy(plan *devnet.PartyPlan, firstPort int) {
	configuration := byzantine.InsertProxy(plan, firstPort, r.scenario.faultyParties, protocoltest.DeriveKey(faultySubmitterID))
	configuration.RoundTrip = r.profile.roundTrip
	data, err := json.Marshal(configuration)
	cluster.RequireNoError(r.t, err)
	path := filepath.Join(plan.Directory, "byzantine.json")
	cluster.RequireNoError(r.t, os.WriteFile(path, data, 0o600))
	r.proxies[plan.ID] = &proxyProcess{
		controlURL: "http://" + configuration.ControlAddress,
		process: &devnet.Process{
			Name: plan.ID.String() + "-proxy", LogFile: filepath.Join(plan.Directory, "byzantine.log"),
			Command: []string{getProxyBinary(r.t), path},
		},
	}
}

// getProxyBinary returns the path of the Byzantine proxy.
func getProxyBinary(t testing.TB) string {
	if path := os.Getenv(proxyBinaryVariable); path != "" {
		return path
	}
	return cluster.GetProgram(t, "./test/byzantine/byzantineproxy")
}

// setBehaviors gives every faulty party, and the faulty submitter, exactly the behaviours.
func (r *run) setBehaviors(behaviors ...byzantine.Behavior) {
	r.submitter.SetBehaviors(behaviors)
	body, err := json.Marshal(behaviors)
	cluster.RequireNoError(r.t, err)
	for _, proxy := range r.proxies {
		request, err := http.NewRequest(http.MethodPut, proxy.controlURL+"/behaviors", bytes.NewReader(body))
		cluster.RequireNoError(r.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			r.t.Fatalf("%v\n%s", err, proxy.process.ReadLogTail())
		}
		response.Body.Close()
	}
}

// sumEvents returns the event counts of all attackers in this scenario.
func (r *run) sumEvents() map[byzantine.Event]int {
	totals := r.sumProxyEvents()
	for event, count := range r.earlierEvents {
		totals[event] -= count
	}
	for event, count := range r.submitter.GetEventCounts() {
		totals[event] += count
	}
	maps.DeleteFunc(totals, func(_ byzantine.Event, count int) bool { return count == 0 })
	return totals
}

func (r *run) sumProxyEvents() map[byzantine.Event]int {
	totals := make(map[byzantine.Event]int)
	for _, proxy := range r.proxies {
		body, err := clusterstatus.FetchBody(r.t.Context(), proxy.controlURL+"/events")
		if err != nil {
			r.t.Fatalf("%v\n%s", err, proxy.process.ReadLogTail())
		}
		var counts map[byzantine.Event]int
		cluster.RequireNoError(r.t, json.Unmarshal(body, &counts))
		for event, count := range counts {
			totals[event] += count
		}
	}
	return totals
}

// checkEvents returns an error unless each of the expected events has occurred.
func (r *run) checkEvents(expected ...byzantine.Event) error {
	return checkEventCounts(r.sumEvents(), expected...)
}

func (r *run) checkEventAbove(event byzantine.Event, threshold int) error {
	if count := r.sumEvents()[event]; count <= threshold {
		return fmt.Errorf("the attackers counted %s %d times, expected more than %d", event, count, threshold)
	}
	return nil
}

func checkEventCounts(totals map[byzantine.Event]int, expected ...byzantine.Event) error {
	for _, event := range expected {
		if totals[event] == 0 {
			return fmt.Errorf("the attackers counted no %s; the counts are %v", event, totals)
		}
	}
	return nil
}
