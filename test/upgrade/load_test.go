package upgrade

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/test/cluster"
)

// newLoadOptions returns a load of single payouts with retries and conflicts, which the checker records.
func (r *run) newLoadOptions(target loadgen.Target, rate float64) loadgen.Options {
	keyIDs := make([]string, r.countLoadKeys())
	for index := range keyIDs {
		keyIDs[index] = devnet.GetKeyID(index)
	}
	return loadgen.Options{
		Target: target, Rate: rate, Duration: time.Hour, BatchSize: 1, KeyIDs: keyIDs, SendsPayouts: true, UsesUUIDs: true,
		RetryFraction: 0.01, ConflictFraction: 0.001, Seed: r.random.Uint64(), OnResult: r.checker.RecordOutcome,
	}
}

// startLoad returns a function that ends the load, and requires that it had receipts and no wrong answer.
func (r *run) startLoad(options loadgen.Options) (stop func() *loadgen.Report) {
	cluster.WaitUntil(r.t, "the load's target signs", func() error { return loadgen.CheckTarget(r.t.Context(), r.checker.NewClient(options.Target)) })
	ctx, cancel := context.WithCancel(r.t.Context())
	var report *loadgen.Report
	var err error
	var load sync.WaitGroup
	load.Go(func() { report, err = loadgen.Run(ctx, options) })
	r.t.Cleanup(load.Wait)
	return func() *loadgen.Report {
		cancel()
		load.Wait()
		cluster.RequireNoError(r.t, err)
		if report.WrongCount > 0 || report.ReceiptCount == 0 {
			r.t.Errorf("%d receipts and %d wrong answers: %v", report.ReceiptCount, report.WrongCount, report.WrongExamples)
		}
		return report
	}
}

// startLoads divides the profile's rate between the release's gateway and this version's SDK.
func (r *run) startLoads() (stop func() map[version]*loadgen.Report) {
	stopRelease := r.startLoad(r.newLoadOptions(r.Client, r.profile.rate/2))
	stopCurrent := r.startLoad(r.newLoadOptions(r.NewClient(r.t, nil), r.profile.rate/2))
	return func() map[version]*loadgen.Report {
		reports := map[version]*loadgen.Report{release: stopRelease(), current: stopCurrent()}
		for v, report := range reports {
			r.logStep("the %s client sent %d requests and missed %d %v; its worst-window p99 is %s",
				v, report.RequestCount, report.MissCount, report.ErrorDetails, report.WorstWindowP99)
		}
		return reports
	}
}
