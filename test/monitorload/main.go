// Command monitorload runs many monitors against a cluster and reports their
// passes, failures and latency. The monitors share one cache of verified
// checkpoint signatures; each fetches and verifies its own proofs.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/polling"
)

const sharedConnectionsPerParty = 256

var (
	policyPath       = flag.String("policy", "policy.txt", "trust policy with the parties' URLs")
	monitorCount     = flag.Int("monitors", 500, "number of monitors")
	interval         = flag.Duration("interval", time.Second, "time between the passes of one monitor")
	duration         = flag.Duration("duration", 30*time.Second, "length of the run")
	shareConnections = flag.Bool("share-connections", false, "use one connection pool, instead of a connection from each monitor to each party")
	printJSON        = flag.Bool("json", false, "print the summary as JSON")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if err := runMonitors(); err != nil {
		log.Fatal(err)
	}
}

func runMonitors() error {
	policy, err := receipt.LoadPolicy(*policyPath)
	if err != nil {
		return err
	}
	client, err := logclient.New(policy, logclient.Options{Transport: contextTransport{}})
	if err != nil {
		return err
	}
	polls, transport := make([]polling.PollFunc, max(*monitorCount, 0)), &polling.Transport{ConnectionsPerHost: sharedConnectionsPerParty}
	for i := range polls {
		if !*shareConnections {
			transport = new(polling.Transport)
		}
		if polls[i], err = newMonitorPoll(client, transport); err != nil {
			return err
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	summary := polling.Run(ctx, polls, *interval, *duration)
	if !*printJSON {
		fmt.Print(summary)
	} else if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		return err
	}
	return summary.CheckSuccess()
}

// newMonitorPoll returns the pass of a new monitor. A pass fails if it has an
// alert, or if any party is not current.
func newMonitorPoll(client *logclient.Client, transport *polling.Transport) (polling.PollFunc, error) {
	instance, err := monitor.New(monitor.Config{Client: client})
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) (failureKinds []string) {
		report, err := instance.RunPass(context.WithValue(ctx, transportKey{}, transport))
		if err != nil {
			return []string{err.Error()}
		}
		for _, alert := range report.Alerts {
			failureKinds = append(failureKinds, "alert "+string(alert.Kind))
		}
		for _, party := range report.Parties {
			if party.State != monitor.PartyCurrent {
				failureKinds = append(failureKinds, party.Name+" "+string(party.State))
			}
			if party.Detail != "" {
				// The innermost cause has no address or size, so there are few distinct ones.
				causes := strings.Split(party.Detail, ": ")
				failureKinds = append(failureKinds, "cause: "+causes[len(causes)-1])
			}
		}
		return failureKinds
	}, nil
}

type transportKey struct{}

// contextTransport sends a request through the transport in its context, so
// that monitors that share a client can have their own connections.
type contextTransport struct{}

func (contextTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return request.Context().Value(transportKey{}).(*polling.Transport).RoundTrip(request)
}
