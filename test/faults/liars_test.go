package faults

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

// liar is the proxy process in front of one party's replica.
type liar struct {
	process    *devnet.Process
	controlURL string
}

// insertLiar moves the replica of plan behind a Byzantine proxy, which listens
// on ten ports from firstPort, and starts the proxy once the replica's
// configuration file exists.
func (r *run) insertLiar(plan *devnet.PartyPlan, firstPort int) {
	getAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", firstPort+offset) }
	root := filepath.Dir(plan.Directory)
	configuration := byzantine.Config{
		ReplicaConfig: filepath.Join(plan.Directory, "replica.toml"), SignerConfig: filepath.Join(plan.Directory, "signer.toml"),
		SubmitterKeyFile: filepath.Join(root, "gateway", "submitter.key"), SubmitterID: devnet.SubmitterID,
		ListenAddress: plan.Replica.ListenAddress, PublicListenAddress: plan.Replica.PublicListenAddress, ControlAddress: getAddress(9),
		Liars: r.scenario.liars, RoundTrip: r.profile.roundTrip,
	}
	plan.Replica.ListenAddress, plan.Replica.PublicListenAddress = getAddress(0), getAddress(8)
	for _, peer := range protocol.AllParties.Members() {
		configuration.PeerKeyFiles[peer-1] = filepath.Join(root, peer.String(), "replica.key")
		if peer != plan.ID {
			configuration.PeerAddresses[peer-1] = cmp.Or(plan.Replica.PartyAddresses[peer.String()], plan.Genesis.Party(peer).Address)
			plan.Replica.PartyAddresses[peer.String()] = getAddress(int(peer))
		}
	}
	data, err := json.Marshal(configuration)
	cluster.RequireNoError(r.t, err)
	path := filepath.Join(plan.Directory, "byzantine.json")
	cluster.RequireNoError(r.t, os.WriteFile(path, data, 0o600))
	r.liars[plan.ID] = &liar{
		controlURL: "http://" + configuration.ControlAddress,
		process: &devnet.Process{
			Name: plan.ID.String() + "-proxy", LogFile: filepath.Join(plan.Directory, "byzantine.log"),
			Command: []string{cluster.GetProgram(r.t, "./test/byzantine/byzantineproxy"), path},
		},
	}
}

// setBehaviors returns how often the liar has acted on each behaviour so far.
func (l *liar) setBehaviors(t testing.TB, behaviors ...byzantine.Behavior) map[byzantine.Behavior]int {
	body, err := json.Marshal(behaviors)
	cluster.RequireNoError(t, err)
	request, err := http.NewRequest(http.MethodPut, l.controlURL+"/behaviors", bytes.NewReader(body))
	cluster.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatalf("%v\n%s", err, l.process.ReadLogTail())
	}
	defer response.Body.Close()
	var actionCounts map[byzantine.Behavior]int
	cluster.RequireNoError(t, json.NewDecoder(response.Body).Decode(&actionCounts))
	return actionCounts
}

// startLying gives every liar the behaviours.
func (r *run) startLying(behaviors ...byzantine.Behavior) {
	for _, liar := range r.liars {
		liar.setBehaviors(r.t, behaviors...)
	}
}

// stopLying fails the test unless the liars have acted on each of the behaviours.
func (r *run) stopLying(expected ...byzantine.Behavior) {
	totals := make(map[byzantine.Behavior]int)
	for _, liar := range r.liars {
		for behavior, count := range liar.setBehaviors(r.t) {
			totals[behavior] += count
		}
	}
	for _, behavior := range expected {
		if totals[behavior] == 0 {
			r.t.Errorf("no liar acted on %s; the action counts are %v", behavior, totals)
		}
	}
}
