// Command rehearsal sends load to a cluster on other machines, and checks the
// whole history against the promises. Faults are injected from outside. The
// checker is a process of its own, so that its memory cannot delay the load:
//
//	rehearsal load FLAG ... -report load.json | rehearsal check FLAG ...
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/history"
)

func main() {
	if err := runCommand(); err != nil {
		log.Fatal(err)
	}
}

func runCommand() error {
	options := loadgen.Options{SendsPayouts: true, RetryFraction: 0.01, ConflictFraction: 0.001}
	checkerConfig := history.Config{Honest: protocol.AllParties}
	configPath := flag.String("config", "", "gateway configuration file of the cluster")
	gatewayURLs := flag.String("gateways", "", "comma-separated URLs of gateways that share the configuration's token")
	flag.Float64Var(&options.Rate, "rate", 12000, "load: requests per second")
	flag.DurationVar(&options.Duration, "duration", time.Minute, "load: its length; SIGINT ends it early")
	flag.IntVar(&options.BatchSize, "batch", 1, "load: requests in a call")
	flag.Uint64Var(&options.Seed, "seed", 1, "load: seed of the keys and payouts")
	reportPath := flag.String("report", "load.json", "load: file for the report")
	flag.Uint64Var(&checkerConfig.FirstIndex, "first-index", 0, "check: size of the log, if it already has requests")
	flag.Func("faulty", "check: number of a party that may be Byzantine; repeatable", func(value string) error {
		number, err := strconv.ParseUint(value, 10, 8)
		if err != nil || !protocol.PartyID(number).IsValid() {
			return fmt.Errorf("expected a number from 1 to %d", protocol.PartyCount)
		}
		checkerConfig.Honest = checkerConfig.Honest.Without(protocol.PartyID(number))
		return nil
	})
	if len(os.Args) < 2 || os.Args[1] != "load" && os.Args[1] != "check" {
		return errors.New("usage: rehearsal load FLAG ... | rehearsal check FLAG ...; -h lists the flags")
	}
	if err := flag.CommandLine.Parse(os.Args[2:]); err != nil {
		return err
	}
	configuration, err := config.LoadGateway(*configPath)
	if err != nil {
		return err
	}
	gateways := new(balancer)
	for url := range strings.SplitSeq(*gatewayURLs, ",") {
		target := gatewayclient.New(url, configuration.Token)
		defer target.Close()
		gateways.targets = append(gateways.targets, target)
	}
	if os.Args[1] == "load" {
		options.Target = gateways
		return sendLoad(options, configuration.Policy, *reportPath)
	}
	checkerConfig.Policy = configuration.Policy
	return checkHistory(checkerConfig, gateways)
}
