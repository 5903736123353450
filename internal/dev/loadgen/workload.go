package loadgen

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/purlane/custody/client"
)

const (
	// zipfExponent gives the busiest of 2,000 keys about 17% of the requests.
	zipfExponent = 1.1
	// messageSizeSigma is the shape of the log-normal distribution of message
	// sizes: 98% are between a fifth of the mean and 3.4 times the mean.
	messageSizeSigma = 0.6
	runIDSize        = 8
	// defaultHistorySize is the number of latest acknowledged requests that retries and conflicts draw from.
	defaultHistorySize = 4096
)

// Kind is the relation of a request to the earlier ones.
type Kind int

const (
	// KindFresh has a new request ID.
	KindFresh Kind = iota
	// KindRetry repeats an acknowledged request, and must get the same entry.
	KindRetry
	// KindConflict reuses an acknowledged ID for another message, and must be refused.
	KindConflict
)

// A plannedRequest is a request and what is needed to check its answer.
type plannedRequest struct {
	client.Request
	kind Kind
	// index is the log index of the acknowledged request, unless kind is KindFresh.
	index uint64
	// isSampled selects the receipt for independent verification.
	isSampled bool
	isPrivate bool
	// record is that of a private payout, if there is an Options.PayoutTarget.
	record []byte
}

// workload generates requests on one goroutine.
type workload struct {
	options *Options
	source  *rand.ChaCha8
	// freshSource does not depend on the seed.
	freshSource *rand.ChaCha8
	random      *rand.Rand
	zipf        *rand.Zipf
	runID       string
	sequence    int64

	mutex             sync.Mutex // guards the fields below
	acknowledged      []plannedRequest
	acknowledgedCount int
}

func newWorkload(options *Options, shardIndex, historySize int) *workload {
	var seed, freshSeed [32]byte
	cryptorand.Read(freshSeed[:])
	seed[8] = byte(shardIndex)
	binary.BigEndian.PutUint64(seed[:], options.Seed)
	source := rand.NewChaCha8(seed)
	random := rand.New(source)
	return &workload{
		options:     options,
		source:      source,
		freshSource: rand.NewChaCha8(freshSeed),
		random:      random,
		zipf:        rand.NewZipf(random, zipfExponent, 1, uint64(options.countKeys()-1)),
		// The IDs do not depend on the seed, so that they are fresh in every run.
		runID:        cryptorand.Text()[:runIDSize] + "-",
		acknowledged: make([]plannedRequest, cmp.Or(historySize, defaultHistorySize)),
	}
}

func (w *workload) generateRequest() plannedRequest {
	planned, found := plannedRequest{}, false
	draw := w.random.Float64()
	if draw < w.options.RetryFraction+w.options.ConflictFraction {
		planned, found = w.selectAcknowledged()
	}
	switch {
	case !found:
		planned = w.generateFreshRequest()
	case draw < w.options.RetryFraction:
		planned.kind = KindRetry
	case w.options.SendsPayouts || planned.isPrivate:
		planned.kind = KindConflict
		w.setPayout(&planned)
	default:
		planned.kind, planned.Message = KindConflict, bytes.Clone(planned.Message)
		planned.Message[0] ^= 1
	}
	planned.isSampled = w.random.Float64() < w.options.VerifyFraction
	return planned
}

// formatRequestID uses the digits up to m. With n, the counter would reach nan, nil and null, which a gateway takes for a missing value.
func (w *workload) formatRequestID() string {
	const base = 23
	return w.runID + strconv.FormatInt(w.sequence, base)
}

func (w *workload) generateFreshRequest() (request plannedRequest) {
	w.sequence++
	request.RequestID, request.KeyID = w.formatRequestID(), w.options.getKeyID(w.zipf.Uint64())
	// The private payouts are evenly spaced, and so take no value from the seeded source.
	request.isPrivate = int64(float64(w.sequence)*w.options.PrivateFraction) > int64(float64(w.sequence-1)*w.options.PrivateFraction)
	if w.options.UsesUUIDs {
		request.RequestID = w.generateUUID()
	}
	if w.options.SendsPayouts || request.isPrivate {
		w.setPayout(&request)
		return request
	}
	factor := math.Exp(messageSizeSigma*w.random.NormFloat64() - messageSizeSigma*messageSizeSigma/2)
	request.Message = make([]byte, min(max(int(math.Round(float64(w.options.MeanMessageSize)*factor)), 1), client.MaxMessageSize))
	_, _ = w.source.Read(request.Message) // It never returns an error.
	return request
}

// logHistory logs requestCount fresh requests, one batch at a time.
func (w *workload) logHistory(ctx context.Context, requestCount int) error {
	for w.acknowledgedCount < requestCount {
		planned := make([]plannedRequest, min(requestCount-w.acknowledgedCount, client.MaxBatchSize))
		for i := range planned {
			planned[i] = w.generateFreshRequest()
		}
		results, err := w.options.signBatch(ctx, planned)
		if err != nil {
			return err
		}
		for i, result := range results {
			if result.Err != nil {
				return result.Err
			}
			w.recordAcknowledged(planned[i], result.Receipt.Proof.Index)
		}
	}
	return nil
}

func (w *workload) selectAcknowledged() (plannedRequest, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.acknowledgedCount == 0 {
		return plannedRequest{}, false
	}
	return w.acknowledged[w.random.IntN(min(w.acknowledgedCount, len(w.acknowledged)))], true
}

// recordAcknowledged offers a request for retries and conflicts. Any goroutine may call it.
func (w *workload) recordAcknowledged(request plannedRequest, index uint64) {
	request.index = index
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.acknowledged[w.acknowledgedCount%len(w.acknowledged)] = request
	w.acknowledgedCount++
}
