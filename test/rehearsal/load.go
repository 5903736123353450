package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"sync/atomic"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/receipt"
)

// maxQueuedRecords lets the checker fall 40 s behind a load of 12,000/s before it delays that load.
const maxQueuedRecords = 500000

// record is a loadgen.Outcome as it passes from the load to the checker.
type record struct {
	Request                  client.Request
	Kind                     loadgen.Kind
	ScheduledAt, CompletedAt time.Time
	Result                   client.Result
}

// sendLoad writes a record of each request to the standard output.
func sendLoad(options loadgen.Options, policyText []byte, reportPath string) error {
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	policy, err := receipt.ParsePolicy(policyText)
	if err != nil {
		return err
	}
	if options.KeyIDs, err = loadgen.ListKeyIDs(ctx, policy, 2000); err != nil {
		return err
	}
	if err := loadgen.CheckTarget(ctx, options.Target); err != nil {
		return err
	}
	records := make(chan *record, maxQueuedRecords)
	var blockedCount atomic.Int64
	options.OnResult = func(outcome loadgen.Outcome) {
		next := &record{outcome.Request, outcome.Kind, outcome.ScheduledAt, outcome.CompletedAt, outcome.Result}
		select {
		case records <- next:
		default:
			blockedCount.Add(1)
			records <- next
		}
	}
	written := make(chan error)
	go func() { written <- writeRecords(records) }()
	report, err := loadgen.Run(ctx, options)
	close(records)
	if err != nil {
		return err
	}
	log.Printf("%d records waited for the checker", blockedCount.Load())
	encoded, err := json.Marshal(report)
	return errors.Join(err, os.WriteFile(reportPath, encoded, 0o600), <-written)
}

// writeRecords takes all records, also after an error.
func writeRecords(records <-chan *record) (err error) {
	output := bufio.NewWriterSize(os.Stdout, 64<<10)
	encoder := jsontext.NewEncoder(output)
	for next := range records {
		if err == nil {
			err = jsonv2.MarshalEncode(encoder, next)
		}
	}
	return errors.Join(err, output.Flush())
}
