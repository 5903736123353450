// Package loadgen sends open-loop load to a cluster, checks every answer and
// measures latency from each request's scheduled send time.
package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

// maxOutstandingRequests bounds the generator's memory if the target neither
// answers nor refuses. Requests beyond it are misses that were never sent.
const maxOutstandingRequests = 500000

// Target is a *client.Client or a *gatewayclient.Client.
type Target interface {
	Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error)
	SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error)
	GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error)
}

// Options describes a run.
type Options struct {
	Target Target
	// Rate is in requests per second.
	Rate     float64
	Duration time.Duration
	// BatchSize is the number of requests in a call. With 1, calls use Sign.
	BatchSize int
	// KeyIDs get Zipf-distributed traffic, the first one the most.
	KeyIDs          []string
	MeanMessageSize int
	// SendsPayouts replaces the random messages with payouts in euros.
	SendsPayouts bool
	// RetryFraction and ConflictFraction of the requests reuse an acknowledged ID.
	RetryFraction, ConflictFraction float64
	// RetriesByLookup makes each retry in a call of its own use GetReceipt.
	RetriesByLookup bool
	// Verifier checks VerifyFraction of the receipts. All receipts are compared
	// with their requests.
	Verifier       *receipt.Verifier
	VerifyFraction float64
	// Seed determines keys and messages, but not request IDs.
	Seed uint64
	// Processes are optional sources of CPU and memory figures.
	Processes []Process
	// OnResult is optional. It is called once for each request, concurrently.
	OnResult func(Outcome)
}

// Outcome is the record of one request.
type Outcome struct {
	Request                  client.Request
	Kind                     Kind
	ScheduledAt, CompletedAt time.Time
	Result                   client.Result
	// Violation says why the answer is wrong, or is nil.
	Violation error
}

// IsMiss reports whether the request did not get its correct answer.
func (o *Outcome) IsMiss() bool {
	return o.Violation != nil || (o.Result.Err != nil && o.Result.Err.IsRetryable())
}

func (o *Options) validateFields() error {
	switch {
	case !(o.Rate > 0) || math.IsInf(o.Rate, 0) || o.Duration <= 0:
		return fmt.Errorf("rate is %g and duration is %s, expected positive values", o.Rate, o.Duration)
	case o.BatchSize < 1 || o.BatchSize > client.MaxBatchSize:
		return fmt.Errorf("batch size is %d, expected 1 to %d", o.BatchSize, client.MaxBatchSize)
	case len(o.KeyIDs) == 0:
		return errors.New("there is no key to sign with")
	case o.MeanMessageSize < 1 && !o.SendsPayouts || o.MeanMessageSize > client.MaxMessageSize:
		return fmt.Errorf("mean message size is %d, expected 1 to %d", o.MeanMessageSize, client.MaxMessageSize)
	case !(o.RetryFraction >= 0 && o.ConflictFraction >= 0 && o.RetryFraction+o.ConflictFraction <= 1):
		return fmt.Errorf("retry fraction is %g and conflict fraction is %g, expected a sum of 0 to 1", o.RetryFraction, o.ConflictFraction)
	case o.VerifyFraction > 0 && o.Verifier == nil:
		return fmt.Errorf("verify fraction is %g, but there is no verifier", o.VerifyFraction)
	}
	return nil
}

type run struct {
	options          *Options
	workload         *workload
	checker          *checker
	recorder         *recorder
	outstandingCount atomic.Int64
}

// Run sends the load and waits for all answers. The end of ctx ends the sending
// early, and the report then covers what was sent. Wrong answers are counted in
// the report; the error concerns only options.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validateFields(); err != nil {
		return nil, err
	}
	verifyTime := measureVerifyTime()
	usage := startUsageMonitor(options.Processes)
	startedAt := time.Now()
	r := &run{options: &options, workload: newWorkload(&options), checker: newChecker(options.Verifier), recorder: newRecorder(startedAt)}

	var calls sync.WaitGroup
	requestCount := max(int64(math.Round(options.Rate*options.Duration.Seconds())), 1)
	getOffset := func(sentCount int64) time.Duration {
		return time.Duration(float64(sentCount) / options.Rate * float64(time.Second))
	}
	var sentCount int64
	for sentCount < requestCount && wait.SleepUntil(ctx, startedAt.Add(getOffset(sentCount))) == nil {
		scheduledAt := startedAt.Add(getOffset(sentCount))
		planned := make([]plannedRequest, min(int64(options.BatchSize), requestCount-sentCount))
		for i := range planned {
			planned[i] = r.workload.generateRequest()
		}
		sentCount += int64(len(planned))
		r.recorder.recordSend(scheduledAt, len(planned))
		calls.Go(func() { r.sendCall(context.WithoutCancel(ctx), scheduledAt, planned) })
	}
	calls.Wait()

	report := r.recorder.buildReport(time.Now(), getOffset(sentCount))
	report.OfferedRate, report.BatchSize, report.KeyCount = options.Rate, options.BatchSize, len(options.KeyIDs)
	report.VerifiedCount = r.checker.verifiedCount.Load()
	report.setUsage(usage.stopSampling(), verifyTime)
	return report, nil
}

func (r *run) sendCall(ctx context.Context, scheduledAt time.Time, planned []plannedRequest) {
	outstandingCount := r.outstandingCount.Add(int64(len(planned)))
	defer r.outstandingCount.Add(-int64(len(planned)))
	var results []client.Result
	var err error
	if outstandingCount > maxOutstandingRequests {
		err = client.Errorf(client.CodeOverloaded, "the load generator has more than %d requests outstanding", maxOutstandingRequests)
	} else {
		results, err = r.callTarget(ctx, planned)
	}
	completedAt := time.Now()
	outcomes := make([]Outcome, len(planned))
	for i := range planned {
		outcome := &outcomes[i]
		*outcome = Outcome{Request: planned[i].Request, Kind: planned[i].kind, ScheduledAt: scheduledAt, CompletedAt: completedAt}
		if outcome.Result.Err = client.AsError(err); err == nil {
			outcome.Result = results[i]
		}
		outcome.Violation = r.checker.checkResult(&planned[i], outcome.Result)
		if outcome.Kind == KindFresh && !outcome.IsMiss() && r.options.RetryFraction+r.options.ConflictFraction > 0 {
			r.workload.recordAcknowledged(outcome.Request, outcome.Result.Receipt.Proof.Index)
		}
		if r.options.OnResult != nil {
			r.options.OnResult(*outcome)
		}
	}
	r.recorder.recordOutcomes(outcomes)
}

func (r *run) callTarget(ctx context.Context, planned []plannedRequest) ([]client.Result, error) {
	if r.options.BatchSize == 1 && r.options.RetriesByLookup && planned[0].kind == KindRetry {
		signed, err := r.options.Target.GetReceipt(ctx, planned[0].RequestID)
		return []client.Result{{Receipt: signed}}, err
	}
	if r.options.BatchSize == 1 {
		signed, err := r.options.Target.Sign(ctx, planned[0].Request)
		return []client.Result{{Receipt: signed}}, err
	}
	requests := make([]client.Request, len(planned))
	for i := range planned {
		requests[i] = planned[i].Request
	}
	return r.options.Target.SignBatch(ctx, requests)
}
