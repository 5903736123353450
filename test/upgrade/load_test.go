package upgrade

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/test/cluster"
)

// startLoads divides rate between a client of each version. Their payouts include retries and
// conflicts, and the checker records them. stop requires that each had receipts and no wrong answer.
func (r *run) startLoads(releaseTarget, currentTarget loadgen.Target, rate float64, batchSize int) (stop func() map[version]*loadgen.Report) {
	keyIDs := make([]string, r.countLoadKeys())
	for index := range keyIDs {
		keyIDs[index] = devnet.GetKeyID(index)
	}
	targets := []loadgen.Target{releaseTarget, currentTarget}
	for _, target := range targets {
		cluster.WaitUntil(r.t, "the load's target answers", func() error { return loadgen.CheckTarget(r.t.Context(), r.checker.NewClient(target)) })
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	var loads errgroup.Group
	r.t.Cleanup(func() { _ = loads.Wait() })
	results := make([]*loadgen.Report, len(targets))
	for index, target := range targets {
		options := loadgen.Options{
			Target: target, Rate: rate / 2, Duration: time.Hour, BatchSize: batchSize, KeyIDs: keyIDs, SendsPayouts: true, UsesUUIDs: true,
			RetryFraction: 0.01, ConflictFraction: 0.001, Seed: r.random.Uint64(), OnResult: r.checker.RecordOutcome,
		}
		loads.Go(func() (err error) {
			results[index], err = loadgen.Run(ctx, options)
			return err
		})
	}
	return func() map[version]*loadgen.Report {
		cancel()
		cluster.RequireNoError(r.t, loads.Wait())
		reports := map[version]*loadgen.Report{release: results[0], current: results[1]}
		for v, report := range reports {
			r.logStep("the %s client missed %d of %d requests, with a worst-window p99 of %s from second %d, a longest stall of %s and the errors %v",
				v, report.MissCount, report.RequestCount, report.WorstWindowP99, report.WorstWindowStart, report.LongestStall, report.Errors)
			if report.WrongCount > 0 || report.ReceiptCount == 0 {
				r.t.Errorf("the %s client has %d receipts and %d wrong answers: %v", v, report.ReceiptCount, report.WrongCount, report.WrongExamples)
			}
		}
		return reports
	}
}

// requireNoMiss is for loads during which five parties were always reachable.
func (r *run) requireNoMiss(reports map[version]*loadgen.Report) {
	for v, report := range reports {
		if report.MissCount > 0 {
			r.t.Errorf("the %s client missed %d requests, expected 0: %v", v, report.MissCount, report.ErrorDetails)
		}
	}
}
