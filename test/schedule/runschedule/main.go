// Command runschedule runs its part of a schedule on one machine of a test cluster.
// With -party it pauses, resumes, kills and starts the given processes, and finally
// prints their IDs. With -config it sends payouts through the SDK and prints the figures
// as JSON. All machines need the same -schedule, -length, -seed and -start, and
// synchronized clocks.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/schedule"
)

// margin is how long the load runs before and after the schedule.
const margin = 4 * time.Second

var (
	name       = flag.String("schedule", "none", fmt.Sprint("none, or one of ", schedule.Names))
	length     = flag.Duration("length", 3*time.Minute, "minimum length of the schedule")
	seed       = flag.Uint64("seed", 1, "seed of the schedule and the load")
	startTime  = flag.Int64("start", 0, "Unix time of the first step, at least 10 s from now")
	party      = flag.Uint("party", 0, "number of this machine's party; the arguments are the IDs of its processes")
	configPath = flag.String("config", "", "gateway configuration file for the load")
	rate       = flag.Float64("rate", 12000, "requests per second")
	batchSize  = flag.Int("batch", 1, "requests in a call")
	usesUUIDs  = flag.Bool("uuids", false, "use random UUIDs, varied names and IBANs")
	size       = flag.Int("message-size", 0, "mean size of random messages to send in place of payouts")
)

func main() {
	flag.Parse()
	plan, err := schedule.Build(*name, *length, *seed)
	if err != nil {
		log.Fatal(err)
	}
	if *configPath != "" {
		err = sendLoad(plan, time.Unix(*startTime, 0))
	} else {
		err = controlProcesses(plan, time.Unix(*startTime, 0))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func controlProcesses(plan *schedule.Schedule, start time.Time) error {
	var processes []*process
	for _, argument := range flag.Args() {
		processID, err := strconv.Atoi(argument)
		if err != nil || processID < 2 {
			return fmt.Errorf("argument is %q, expected a process ID", argument)
		}
		processes = append(processes, &process{id: processID})
	}
	plan.Run(context.Background(), start, func(changed protocol.PartyID, action schedule.Action) {
		if changed != protocol.PartyID(*party) {
			return
		}
		for _, controlled := range processes {
			if err := controlled.applyAction(action); err != nil {
				log.Fatalf("control process %d: %v", controlled.id, err)
			}
		}
	})
	for _, controlled := range processes {
		fmt.Println(controlled.id)
	}
	return nil
}

type result struct {
	Schedule    string            `json:"schedule"`
	Seed        uint64            `json:"seed"`
	WorstReturn schedule.Return   `json:"worst_return"`
	Returns     []schedule.Return `json:"returns"`
	Load        *loadgen.Report   `json:"load"`
}

func sendLoad(plan *schedule.Schedule, start time.Time) error {
	debug.SetGCPercent(400)
	ctx := context.Background()
	configuration, err := config.LoadGateway(*configPath)
	if err != nil {
		return err
	}
	policy, err := receipt.ParsePolicy(configuration.Policy)
	if err != nil {
		return err
	}
	clientConfig, registry := gateway.NewClientConfig(configuration), prometheus.NewRegistry()
	clientConfig.Metrics = registry
	sdk, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer sdk.Close()
	recorder := plan.NewRecorder(start)
	options := loadgen.Options{
		Target: sdk, Rate: *rate, Duration: plan.GetLength() + 2*margin, BatchSize: *batchSize, MeanMessageSize: *size, SendsPayouts: *size == 0,
		RetryFraction: 0.01, ConflictFraction: 0.001, Verifier: receipt.NewVerifier(policy), VerifyFraction: 0.01,
		UsesUUIDs: *usesUUIDs, SDKMetrics: registry, Seed: *seed, OnResult: recorder.RecordOutcome,
	}
	if options.KeyIDs, err = loadgen.ListKeyIDs(ctx, policy, 2000); err != nil {
		return err
	}
	if err := loadgen.CheckTarget(ctx, sdk); err != nil {
		return err
	}
	delay := time.Until(start.Add(-margin))
	if delay < -margin {
		return fmt.Errorf("the load is ready %s after the first step", -delay-margin)
	}
	time.Sleep(delay)
	report, err := loadgen.Run(ctx, options)
	if err != nil {
		return err
	}
	returns := recorder.ListReturns()
	return json.NewEncoder(os.Stdout).Encode(result{*name, *seed, schedule.FindWorstReturn(returns), returns, report})
}
