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
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/history"
)

// finishTimeout bounds the download of the final log from every honest party.
const finishTimeout = 15 * time.Minute

func main() {
	options := loadgen.Options{BatchSize: 1, RetryFraction: 0.01, ConflictFraction: 0.001, Seed: 1}
	checkerConfig := history.Config{Honest: protocol.AllParties}
	configPath := flag.String("config", "", "gateway configuration file of the cluster")
	flag.Float64Var(&options.Rate, "rate", 12000, "requests per second")
	flag.DurationVar(&options.Duration, "duration", time.Minute, "length of the load; SIGINT ends it early")
	flag.IntVar(&options.MeanMessageSize, "message-size", 300, "mean message size in bytes")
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
	if err := runRehearsal(*configPath, options, checkerConfig); err != nil {
		log.Fatal(err)
	}
}

func runRehearsal(configPath string, options loadgen.Options, checkerConfig history.Config) error {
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
	clientConfig := gateway.NewClientConfig(configuration)
	clientConfig.Logger = slog.Default()
	sdk, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer sdk.Close()
	if err := loadgen.CheckTarget(ctx, sdk); err != nil {
		return err
	}
	checkerConfig.Policy = configuration.Policy
	checker, err := history.New(checkerConfig)
	if err != nil {
		return err
	}
	options.Target, options.OnResult, options.Verifier = sdk, checker.RecordOutcome, receipt.NewVerifier(policy)

	var observers sync.WaitGroup
	observers.Go(func() { checker.RunMonitors(ctx) })
	observers.Go(func() { checker.NewClient(sdk).RunFetcher(ctx) })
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
