// Package loadgen sends open-loop load to a cluster, checks every answer and
// measures latency from each request's scheduled send time.
package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

// maxOutstandingRequests bounds the generator's memory if the target neither
// answers nor refuses. Requests beyond it are misses that were never sent.
const maxOutstandingRequests = 500000

// maxShardRate is the number of requests a second that one goroutine generates, at about a fifth of a core.
const maxShardRate = 30000

const (
	maxCallsPerGoroutine = 16
	minSteadyCallCount   = 100
)

// The backoff that docs/reference/gateway.md gives.
const (
	minBackoff = time.Second
	maxBackoff = 4 * time.Second
)

// Target is a *client.Client or a *gatewayclient.Client.
type Target interface {
	Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error)
	SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error)
	GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error)
}

// AsyncTarget is a *frameclient.Client.
type AsyncTarget interface {
	StartSigning(request client.Request, timeout time.Duration, finish func(*receipt.Receipt, error))
}

// PayoutTarget is a *gatewayclient.Client.
type PayoutTarget interface {
	SignPayouts(ctx context.Context, records []client.Request) ([]client.Result, error)
}

// Options describes a run.
type Options struct {
	Target Target
	// AsyncTarget, if set, takes the calls of Target.Sign.
	AsyncTarget AsyncTarget
	// PayoutTarget, if set, takes the calls of Target.Sign and Target.SignBatch. It needs a
	// PrivateFraction of 1, and the gateway's BlindingSecret.
	PayoutTarget PayoutTarget
	// Rate is in requests per second.
	Rate     float64
	Duration time.Duration
	// BatchSize is the number of requests in a call. With 1, calls use Sign.
	BatchSize int
	// KeyIDs get Zipf-distributed traffic, the first one the most.
	KeyIDs []string
	// KeyCount, if set, replaces KeyIDs by KeyPrefix followed by the numbers from 0 to KeyCount-1.
	KeyCount        int
	KeyPrefix       string
	MeanMessageSize int
	// SendsPayouts replaces the random messages with payouts in euros.
	SendsPayouts bool
	// PrivateFraction of the fresh requests are private payouts instead.
	PrivateFraction float64
	// BlindingSecret is that of the private payouts. By default it is a constant.
	BlindingSecret *config.BlindingSecret
	// UsesUUIDs makes request IDs random UUIDs, and gives payouts varied names, IBANs and a UUID in the reference.
	UsesUUIDs bool
	// CallTimeout, if set, ends an attempt. The call is then repeated RetryDelay after
	// that or a retryable error, but not before its Retry-After, until the end of the schedule.
	CallTimeout, RetryDelay time.Duration
	// BacksOff replaces RetryDelay by a random time up to a limit that doubles from minBackoff to maxBackoff.
	BacksOff bool
	// RetryFraction and ConflictFraction of the requests reuse an acknowledged ID.
	RetryFraction, ConflictFraction float64
	// HistorySize, if set, is the number of requests that are logged before the schedule starts. Retries
	// and conflicts draw from that many of the latest requests.
	HistorySize int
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
	// SDKMetrics is the optional registry of the SDK that is the target.
	SDKMetrics prometheus.Gatherer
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
	case o.countKeys() <= 0:
		return errors.New("there is no key to sign with")
	case o.MeanMessageSize < 1 && !o.SendsPayouts || o.MeanMessageSize > client.MaxMessageSize:
		return fmt.Errorf("mean message size is %d, expected 1 to %d", o.MeanMessageSize, client.MaxMessageSize)
	case !(o.RetryFraction >= 0 && o.ConflictFraction >= 0 && o.RetryFraction+o.ConflictFraction <= 1):
		return fmt.Errorf("retry fraction is %g and conflict fraction is %g, expected a sum of 0 to 1", o.RetryFraction, o.ConflictFraction)
	case !(o.PrivateFraction >= 0 && o.PrivateFraction <= 1) || o.PayoutTarget != nil && o.PrivateFraction != 1:
		return fmt.Errorf("private fraction is %g, expected 0 to 1, and 1 with a payout target", o.PrivateFraction)
	case o.HistorySize < 0:
		return fmt.Errorf("history size is %d, expected at least 0", o.HistorySize)
	case o.VerifyFraction > 0 && o.Verifier == nil:
		return fmt.Errorf("verify fraction is %g, but there is no verifier", o.VerifyFraction)
	}
	return nil
}

func (o *Options) countKeys() int { return cmp.Or(o.KeyCount, len(o.KeyIDs)) }

// getKeyID returns the key that has the given rank in the distribution of the traffic.
func (o *Options) getKeyID(rank uint64) string {
	if o.KeyCount == 0 {
		return o.KeyIDs[rank]
	}
	return o.KeyPrefix + strconv.FormatUint(rank, 10)
}

type run struct {
	options  *Options
	checker  *checker
	recorder *recorder
	// endsAt is the end of the schedule.
	endsAt time.Time
	// idleCallers passes a call to a goroutine that has finished one, and has grown its stack.
	idleCallers                                    chan plannedCall
	callers                                        sync.WaitGroup
	sentCount, outstandingCount, repeatedCallCount atomic.Int64
}

type plannedCall struct {
	scheduledAt time.Time
	requests    []plannedRequest
	workload    *workload
	backoff     wait.Backoff
}

// Run sends the load and waits for all answers. The end of ctx ends the sending
// early, and the report then covers what was sent. Wrong answers are counted in
// the report; the error concerns only options and the history.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validateFields(); err != nil {
		return nil, err
	}
	options.BlindingSecret = cmp.Or(options.BlindingSecret, &config.BlindingSecret{ID: "10ad10ad", Key: []byte("load generator")})
	workloads := make([]*workload, int(min(math.Ceil(options.Rate/maxShardRate), float64(runtime.GOMAXPROCS(0)))))
	for shardIndex := range workloads {
		historySize := (options.HistorySize + len(workloads) - 1) / len(workloads)
		workloads[shardIndex] = newWorkload(&options, shardIndex, historySize)
		if err := workloads[shardIndex].logHistory(ctx, historySize); err != nil {
			return nil, fmt.Errorf("log the history: %w", err)
		}
	}
	startedAt := time.Now()
	r := &run{
		options: &options, checker: newChecker(options.Verifier), recorder: newRecorder(startedAt),
		endsAt: startedAt.Add(options.Duration), idleCallers: make(chan plannedCall),
	}
	costsCtx, stopCosts := context.WithCancel(context.Background())
	defer stopCosts()
	// A schedule of a few calls has no steady state, so its costs cover all of it.
	isSteady := options.Rate*options.Duration.Seconds() >= minSteadyCallCount*float64(options.BatchSize)
	costs := make(chan Costs, 1)
	go func() {
		if isSteady {
			_ = wait.SleepFor(costsCtx, min(maxWarmUp, options.Duration/4))
		}
		costs <- measureCosts(costsCtx, &options, r.recorder.countReceipts)
	}()

	var generators sync.WaitGroup
	for shardIndex, shard := range workloads {
		generators.Go(func() { r.generateCalls(ctx, shard, shardIndex, len(workloads)) })
	}
	generators.Wait()
	if isSteady {
		stopCosts()
	}
	close(r.idleCallers)
	r.callers.Wait()
	stopCosts()

	report := r.recorder.buildReport(time.Now(), r.getOffset(r.sentCount.Load()))
	report.OfferedRate, report.BatchSize, report.KeyCount = options.Rate, options.BatchSize, options.countKeys()
	report.VerifiedCount, report.RepeatedCallCount = r.checker.verifiedCount.Load(), r.repeatedCallCount.Load()
	report.Costs = <-costs
	return report, nil
}

// getOffset returns the time from the start to the request with the given index.
func (r *run) getOffset(requestIndex int64) time.Duration {
	return time.Duration(float64(requestIndex) / r.options.Rate * float64(time.Second))
}

// generateCalls starts every shardCount-th call of the schedule.
func (r *run) generateCalls(ctx context.Context, workload *workload, shardIndex, shardCount int) {
	batchSize := int64(r.options.BatchSize)
	callCtx := context.WithoutCancel(ctx)
	requestCount := max(int64(math.Round(r.options.Rate*r.options.Duration.Seconds())), 1)
	for firstIndex := int64(shardIndex) * batchSize; firstIndex < requestCount; firstIndex += int64(shardCount) * batchSize {
		call := plannedCall{
			scheduledAt: r.recorder.startedAt.Add(r.getOffset(firstIndex)),
			requests:    make([]plannedRequest, min(batchSize, requestCount-firstIndex)),
			workload:    workload,
			backoff:     wait.Backoff{Min: minBackoff, Max: maxBackoff},
		}
		for i := range call.requests {
			call.requests[i] = workload.generateRequest()
		}
		if wait.SleepUntil(ctx, call.scheduledAt) != nil {
			return
		}
		r.sentCount.Add(int64(len(call.requests)))
		r.recorder.recordSend(call.scheduledAt, len(call.requests))
		select {
		case r.idleCallers <- call:
		default:
			r.callers.Go(func() { r.sendCalls(callCtx, call) })
		}
	}
}

// sendCalls sends first, and then those of idleCallers. It ends after maxCallsPerGoroutine
// or the schedule, so that the goroutines of a stall do not stay.
func (r *run) sendCalls(ctx context.Context, first plannedCall) {
	r.sendCall(ctx, first)
	for range maxCallsPerGoroutine - 1 {
		call, isOpen := <-r.idleCallers
		if !isOpen {
			return
		}
		r.sendCall(ctx, call)
	}
}

func (r *run) sendCall(ctx context.Context, call plannedCall) {
	r.callers.Add(1) // finishCall may run on another goroutine.
	if r.outstandingCount.Add(int64(len(call.requests))) > maxOutstandingRequests {
		r.finishCall(call, nil, client.Errorf(client.CodeOverloaded, "the load generator has more than %d requests outstanding", maxOutstandingRequests))
		return
	}
	r.runAttempt(ctx, call)
}

func (r *run) runAttempt(ctx context.Context, call plannedCall) {
	if r.options.AsyncTarget != nil && r.options.BatchSize == 1 && !r.options.isLookup(call.requests) {
		r.options.AsyncTarget.StartSigning(call.requests[0].Request, r.options.CallTimeout, func(signed *receipt.Receipt, err error) {
			r.finishAttempt(ctx, call, []client.Result{{Receipt: signed}}, err)
		})
		return
	}
	results, err := r.attemptCall(ctx, call.requests)
	r.finishAttempt(ctx, call, results, err)
}

func (r *run) finishAttempt(ctx context.Context, call plannedCall, results []client.Result, err error) {
	if r.options.CallTimeout > 0 && err != nil && client.AsError(err).IsRetryable() && !time.Now().After(r.endsAt) {
		delay := r.options.selectRetryDelay(err, &call.backoff)
		r.repeatCall(ctx, call, delay)
		return
	}
	r.finishCall(call, results, err)
}

// finishCall checks and records the results, or err if that is not nil.
func (r *run) finishCall(call plannedCall, results []client.Result, err error) {
	defer r.callers.Done()
	scheduledAt, planned := call.scheduledAt, call.requests
	defer r.outstandingCount.Add(-int64(len(planned)))
	completedAt := time.Now()
	outcomes := make([]Outcome, len(planned))
	for i := range planned {
		outcome := &outcomes[i]
		*outcome = Outcome{Request: planned[i].Request, Kind: planned[i].kind, ScheduledAt: scheduledAt, CompletedAt: completedAt}
		outcome.Result.Err = client.AsError(err)
		if err == nil {
			outcome.Result = results[i]
		}
		outcome.Violation = r.checker.checkResult(&planned[i], outcome.Result)
		if outcome.Kind == KindFresh && !outcome.IsMiss() && r.options.RetryFraction+r.options.ConflictFraction > 0 {
			call.workload.recordAcknowledged(planned[i], outcome.Result.Receipt.Proof.Index)
		}
		if r.options.OnResult != nil {
			r.options.OnResult(*outcome)
		}
	}
	r.recorder.recordOutcomes(outcomes)
}

// attemptCall applies CallTimeout.
func (r *run) attemptCall(ctx context.Context, planned []plannedRequest) ([]client.Result, error) {
	if r.options.CallTimeout == 0 {
		return r.callTarget(ctx, planned)
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.CallTimeout)
	defer cancel()
	return r.callTarget(ctx, planned)
}

func (o *Options) selectRetryDelay(cause error, backoff *wait.Backoff) time.Duration {
	delay := o.RetryDelay
	if o.BacksOff {
		delay = rand.N(backoff.NextDelay())
	}
	return max(delay, gatewayclient.GetRetryAfter(cause))
}

// repeatCall holds no goroutine during the delay. After an outage, the stacks of
// 100,000 waiting calls would make each garbage collection delay the schedule.
func (r *run) repeatCall(ctx context.Context, call plannedCall, delay time.Duration) {
	time.AfterFunc(delay, func() {
		r.repeatedCallCount.Add(1)
		r.runAttempt(ctx, call)
	})
}

func (o *Options) isLookup(planned []plannedRequest) bool {
	return o.BatchSize == 1 && o.RetriesByLookup && planned[0].kind == KindRetry
}

func (r *run) callTarget(ctx context.Context, planned []plannedRequest) ([]client.Result, error) {
	if r.options.isLookup(planned) {
		signed, err := r.options.Target.GetReceipt(ctx, planned[0].RequestID)
		return []client.Result{{Receipt: signed}}, err
	}
	if r.options.BatchSize == 1 && r.options.PayoutTarget == nil {
		signed, err := r.options.Target.Sign(ctx, planned[0].Request)
		return []client.Result{{Receipt: signed}}, err
	}
	return r.options.signBatch(ctx, planned)
}

func (o *Options) signBatch(ctx context.Context, planned []plannedRequest) ([]client.Result, error) {
	requests := make([]client.Request, len(planned))
	for i := range planned {
		requests[i] = planned[i].Request
	}
	if o.PayoutTarget != nil {
		for i := range planned {
			requests[i].Message = planned[i].record
		}
		return o.PayoutTarget.SignPayouts(ctx, requests)
	}
	return o.Target.SignBatch(ctx, requests)
}
