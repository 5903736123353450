package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/test/history"
)

// finishTimeout bounds the download of the final log from every honest party.
const finishTimeout = time.Hour

// checkHistory checks the records on the standard input, and what its own monitors and lookups see.
func checkHistory(configuration history.Config, gateways loadgen.Target) error {
	signal.Ignore(os.Interrupt) // It ends the load, and so the input.
	checker, err := history.New(configuration)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var observers sync.WaitGroup
	observers.Go(func() { checker.RunMonitors(ctx) })
	observers.Go(func() { checker.NewClient(gateways).RunFetcher(ctx) })
	err = readRecords(checker)
	stop()
	observers.Wait()
	if err != nil {
		return err
	}
	report := checker.GetReport()
	log.Printf("before the download of the logs: violations %v, counts %v", report.ViolationCounts, report.Counts)

	finishCtx, cancel := context.WithTimeout(context.Background(), finishTimeout)
	defer cancel()
	report = checker.Finish(finishCtx)
	log.Printf("violations %v, counts %v, worst-window p99 %s", report.ViolationCounts, report.Counts, report.WorstWindowP99)
	return report.GetError()
}

func readRecords(checker *history.Checker) error {
	decoder := jsontext.NewDecoder(bufio.NewReaderSize(os.Stdin, 64<<10))
	for recordCount := 0; ; recordCount++ {
		var next record
		err := json.UnmarshalDecode(decoder, &next)
		if errors.Is(err, io.EOF) && recordCount > 0 {
			return nil
		} else if err != nil {
			return fmt.Errorf("read record %d of the load: %w", recordCount, err)
		}
		checker.RecordOutcome(loadgen.Outcome{
			Request: next.Request, Kind: next.Kind, ScheduledAt: next.ScheduledAt, CompletedAt: next.CompletedAt, Result: next.Result,
		})
	}
}
