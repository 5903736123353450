package largelog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/polling"
)

const monitorCount = 500

// insertForkingProxy makes a lying party serve a checkpoint with another root for
// half the old requests, which both lying parties have cosigned.
func insertForkingProxy(t testing.TB, plan *devnet.PartyPlan) {
	if !byzantineParties.Contains(plan.ID) {
		return
	}
	forked := &wire.Checkpoint{Size: *oldRequestCount/2 + 1, Root: make([]byte, 32), LogSignature: make([]byte, 64)}
	for _, id := range byzantineParties.ListMembers() {
		forked.Cosignatures = append(forked.Cosignatures, cosign.Sign(plan.Genesis, id, loadSecrets(plan, id).GetCosignerKey(), forked.Size, [32]byte{}, uint64(time.Now().Unix())))
	}
	note := cosign.FormatNote(plan.Genesis, plan.Genesis.GetParty(plan.ID).CosignerKey, forked)
	listener := assert.RequireValue(net.Listen("tcp", plan.Replica.PublicListenAddress))
	plan.Replica.PublicListenAddress = fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(t))
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: plan.Replica.PublicListenAddress})
	forward.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
		response.WriteHeader(http.StatusBadGateway)
	}
	mux := http.NewServeMux()
	mux.Handle("/", forward)
	mux.HandleFunc("/checkpoint", func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(note) })
	server := &http.Server{Handler: mux}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() { _ = server.Close(); serving.Wait() })
}

// runMonitors has each monitor make one pass a second, and then verify a consistency
// proof from a random old size. A pass must blame exactly the lying parties.
func runMonitors(ctx context.Context, policyText []byte, duration time.Duration) *polling.Summary {
	policy := assert.RequireValue(receipt.ParsePolicy(policyText))
	logClient := assert.RequireValue(logclient.New(policy, logclient.Options{Transport: &polling.Transport{ConnectionsPerHost: 256}}))
	defer logClient.Close()
	polls := make([]polling.PollFunc, monitorCount)
	for i := range polls {
		instance := assert.RequireValue(monitor.New(monitor.Config{Client: logClient}))
		polls[i] = func(ctx context.Context) []string {
			report, err := instance.RunPass(ctx)
			if err != nil {
				return []string{err.Error()}
			}
			if len(report.Alerts) == 0 || slices.ContainsFunc(report.Alerts, func(alert monitor.Alert) bool { return !slices.Equal(alert.Parties, []string{"party-1", "party-2"}) }) {
				return []string{fmt.Sprintf("alerts are %.100s", fmt.Sprint(report.Alerts))}
			}
			accepted := receipt.Checkpoint{Origin: policy.Log.Name, Size: report.Size, Root: [32]byte(report.Root)}
			// The proof from an odd size above 1 determines the older root.
			older := receipt.Checkpoint{Size: (2 + rand.Uint64N(accepted.Size-3)) | 1}
			if _, err := logClient.FetchPrefix(ctx, older, accepted, logclient.Sources{}); err != nil {
				return []string{"no consistency proof"}
			}
			return nil
		}
	}
	return polling.Run(ctx, polls, time.Second, duration)
}
