package largelog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/polling"
)

const monitorCount = 500

// byzantineParties serve a forked view, or false stored data.
var byzantineParties = protocol.NewPartySet(1, 2)

// NewForkingProxy returns a proxy for the public API of party, which is 1 or 2, at
// backend. It serves a checkpoint of the given size with another root, which both
// of those parties have cosigned with their keys from the cluster's directory.
func NewForkingProxy(directory string, membership *protocol.Membership, party protocol.PartyID, size uint64, backend string) (http.Handler, error) {
	forked := &wire.Checkpoint{Size: size, Root: make([]byte, 32), LogSignature: make([]byte, 64)}
	for _, id := range byzantineParties.ListMembers() {
		secrets, err := config.LoadSecrets(setup.GetSecretPath(filepath.Join(directory, id.String()), config.RoleReplica), "", config.RoleReplica)
		if err != nil {
			return nil, err
		}
		forked.Cosignatures = append(forked.Cosignatures, cosign.Sign(membership, id, secrets.GetCosignerKey(), forked.Size, [32]byte{}, uint64(time.Now().Unix())))
	}
	note := cosign.FormatNote(membership, membership.GetParty(party).CosignerKey, forked)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend})
	forward.Transport = &http.Transport{MaxIdleConnsPerHost: monitorCount}
	forward.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
		response.WriteHeader(http.StatusBadGateway)
	}
	mux := http.NewServeMux()
	mux.Handle("/", forward)
	mux.HandleFunc("/checkpoint", func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(note) })
	return mux, nil
}

// RunMonitors has each monitor make one pass a second, and then verify a consistency
// proof from a random old size. A pass must blame exactly parties 1 and 2.
func RunMonitors(ctx context.Context, policy *receipt.Policy, duration time.Duration) (*polling.Summary, error) {
	logClient, err := logclient.New(policy, logclient.Options{Transport: &polling.Transport{ConnectionsPerHost: 256}})
	if err != nil {
		return nil, err
	}
	defer logClient.Close()
	polls := make([]polling.PollFunc, monitorCount)
	for i := range polls {
		instance, err := monitor.New(monitor.Config{Client: logClient})
		if err != nil {
			return nil, err
		}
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
	return polling.Run(ctx, polls, time.Second, duration), nil
}
