// Command rehearsal sends load to a cluster on other machines, and checks the
// whole history against the promises. Faults are injected from outside. It
// prints the load generator's report as JSON, and the checker's on stderr.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/history"
)

// finishTimeout bounds the download of the final log from every honest party.
const finishTimeout = 15 * time.Minute

func main() {
	options := loadgen.Options{SendsPayouts: true, RetryFraction: 0.01, ConflictFraction: 0.001, Seed: 1}
	checkerConfig := history.Config{Honest: protocol.AllParties}
	configPath := flag.String("config", "", "gateway configuration file of the cluster")
	flag.Float64Var(&options.Rate, "rate", 12000, "requests per second")
	flag.DurationVar(&options.Duration, "duration", time.Minute, "length of the load; SIGINT ends it early")
	flag.IntVar(&options.BatchSize, "batch", 1, "requests in a call")
	gatewayURLs := flag.String("gateways", "", "comma-separated URLs of gateways that share the configuration's token")
	flag.Uint64Var(&checkerConfig.FirstIndex, "first-index", 0, "size of the log, if it already has requests")
	flag.Func("faulty", "number of a party that may be Byzantine; repeatable", func(value string) error {
		number, err := strconv.ParseUint(value, 10, 8)
		if err != nil || !protocol.PartyID(number).IsValid() {
			return fmt.Errorf("expected a number from 1 to %d", protocol.PartyCount)
		}
		checkerConfig.Honest = checkerConfig.Honest.Without(protocol.PartyID(number))
		return nil
	})
	flag.Parse()
	if err := runRehearsal(*configPath, strings.Split(*gatewayURLs, ","), options, checkerConfig); err != nil {
		log.Fatal(err)
	}
}

func runRehearsal(configPath string, gatewayURLs []string, options loadgen.Options, checkerConfig history.Config) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	configuration, err := config.LoadGateway(configPath)
	if err != nil {
		return err
	}
	policy, err := receipt.ParsePolicy(configuration.Policy)
	if err != nil {
		return err
	}
	if options.KeyIDs, err = loadgen.ListKeyIDs(ctx, policy, 2000); err != nil {
		return err
	}
	gateways := new(balancer)
	for _, url := range gatewayURLs {
		target := gatewayclient.New(url, configuration.Token)
		defer target.Close()
		gateways.targets = append(gateways.targets, target)
	}
	if err := loadgen.CheckTarget(ctx, gateways); err != nil {
		return err
	}
	checkerConfig.Policy = configuration.Policy
	checker, err := history.New(checkerConfig)
	if err != nil {
		return err
	}
	options.Target, options.OnResult, options.Verifier = gateways, checker.RecordOutcome, receipt.NewVerifier(policy)

	var observers sync.WaitGroup
	observers.Go(func() { checker.RunMonitors(ctx) })
	observers.Go(func() { checker.NewClient(gateways).RunFetcher(ctx) })
	loadReport, err := loadgen.Run(ctx, options)
	stop()
	observers.Wait()
	if err != nil {
		return err
	}
	outputErr := json.NewEncoder(os.Stdout).Encode(loadReport)

	finishCtx, cancel := context.WithTimeout(context.Background(), finishTimeout)
	defer cancel()
	report := checker.Finish(finishCtx)
	log.Printf("violations %v, counts %v, worst-window p99 %s", report.ViolationCounts, report.Counts, report.WorstWindowP99)
	return errors.Join(outputErr, report.GetError())
}
