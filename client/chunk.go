package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// A chunk is the part of one call that travels in one envelope.
type chunk struct {
	// positions holds the position in the call of each request.
	positions []int
	// requests owns its messages, because a cancelled call returns while the
	// chunk is in flight.
	requests []Request
	load     load
	deadline time.Time

	// The exchange owns results and openCount until it closes done.
	results   []Result
	openCount int
	done      chan struct{}
}

func newChunk(requests []Request, positions []int, deadline time.Time) *chunk {
	part := &chunk{
		positions: positions,
		requests:  make([]Request, len(positions)),
		load:      measureLoad(requests, positions),
		deadline:  deadline,
		results:   make([]Result, len(positions)),
		openCount: len(positions),
		done:      make(chan struct{}),
	}
	messages := make([]byte, 0, part.load.byteCount)
	for i, position := range positions {
		offset := len(messages)
		messages = append(messages, requests[position].Message...)
		part.requests[i] = requests[position]
		part.requests[i].Message = slices.Clip(messages[offset:])
	}
	return part
}

func measureLoad(requests []Request, positions []int) load {
	total := load{requestCount: len(positions)}
	for _, position := range positions {
		total.byteCount += requests[position].getEncodedSize()
	}
	return total
}

// groupByRequestID reorders positions so that requests with the same ID are
// adjacent and keep their relative order.
func groupByRequestID(requests []Request, positions []int) {
	if len(positions) == 1 {
		return
	}
	firstPositions := make(map[string]int, len(positions))
	for _, position := range slices.Backward(positions) {
		firstPositions[requests[position].RequestID] = position
	}
	if len(firstPositions) < len(positions) {
		slices.SortStableFunc(positions, func(a, b int) int {
			return cmp.Compare(firstPositions[requests[a].RequestID], firstPositions[requests[b].RequestID])
		})
	}
}

// splitPositions divides grouped positions into parts of about target. Only one
// envelope can order requests with the same ID, so a group is never divided
// between parts: whatever exceeds maxEnvelopeLoad is deferred.
func splitPositions(requests []Request, positions []int, target load) (parts [][]int, deferred []int) {
	var part []int
	var partLoad load
	for len(positions) > 0 {
		groupSize, fittingSize := 0, 0
		var groupLoad load
		for _, position := range positions {
			if requests[position].RequestID != requests[positions[0]].RequestID {
				break
			}
			extended := groupLoad.addLoad(load{1, requests[position].getEncodedSize()})
			if fittingSize == groupSize && !extended.exceedsLimit(maxEnvelopeLoad) {
				groupLoad = extended
				fittingSize++
			}
			groupSize++
		}
		if len(part) > 0 && partLoad.addLoad(groupLoad).exceedsLimit(target) {
			parts, part, partLoad = append(parts, part), nil, load{}
		}
		part, partLoad = append(part, positions[:fittingSize]...), partLoad.addLoad(groupLoad)
		deferred = append(deferred, positions[fittingSize:groupSize]...)
		positions = positions[groupSize:]
	}
	return append(parts, part), deferred
}

// signPositions fills results at positions, whose load has been admitted.
func (c *Client) signPositions(ctx context.Context, deadline time.Time, requests []Request, positions []int, results []Result) {
	groupByRequestID(requests, positions)
	for round := 0; len(positions) > 0; round++ {
		var parts [][]int
		parts, positions = splitPositions(requests, positions, targetEnvelopeLoad)
		chunks := make([]*chunk, len(parts))
		for i, part := range parts {
			chunks[i] = newChunk(requests, part, deadline)
			c.batchers[protocol.KindRequests].addChunk(chunks[i], len(parts) == 1 && round == 0)
		}
		if unknown := collectResults(ctx, chunks, results); unknown != nil {
			// A deferred request could overtake the one whose outcome is unknown.
			for _, position := range positions {
				results[position].Err = unknown
			}
			c.admission.releaseCapacity(time.Now(), measureLoad(requests, positions), false)
			return
		}
	}
}

// collectResults waits for chunks and copies their results. It returns one of
// the errors with CodeUnavailable, if there is any.
func collectResults(ctx context.Context, chunks []*chunk, results []Result) (unknown *Error) {
	for _, part := range chunks {
		select {
		case <-part.done:
		case <-ctx.Done():
		}
		select {
		case <-part.done:
			for i, result := range part.results {
				results[part.positions[i]] = result
				if result.Err != nil && result.Err.Code == CodeUnavailable {
					unknown = result.Err
				}
			}
		default:
			unknown = newUnknownOutcomeError(context.Cause(ctx))
			for _, position := range part.positions {
				results[position].Err = unknown
			}
		}
	}
	return unknown
}

func newUnknownOutcomeError(cause error) *Error {
	return Errorf(CodeUnavailable, "%w; the outcome is unknown, retry with the same request_id", cause)
}

// submitChunks sends chunks in one envelope and returns when all are done.
func (c *Client) submitChunks(kind protocol.EnvelopeKind, chunks []*chunk, total load) {
	type origin struct {
		part  *chunk
		index int
	}
	startedAt := time.Now()
	requests := make([]Request, 0, total.requestCount)
	origins := make([]origin, 0, total.requestCount)
	for _, part := range chunks {
		requests = append(requests, part.requests...)
		for index := range part.requests {
			origins = append(origins, origin{part, index})
		}
	}
	ctx, cancel := context.WithDeadlineCause(c.ctx, chunks[0].deadline, errTimeout)
	defer cancel()
	byteCount := int64(total.byteCount)
	if c.unorderedBytes.Acquire(ctx, byteCount) != nil {
		byteCount = 0 // The exchange ends at once, with the cause of ctx.
	}
	c.runExchange(ctx, kind, requests, c.buildEnvelope(kind, requests).Frame, func(position int, result Result) {
		part := origins[position].part
		part.results[origins[position].index] = result
		if part.openCount--; part.openCount == 0 {
			c.admission.releaseCapacity(time.Now(), part.load, result.Err == nil || result.Err.Code != CodeUnavailable)
			close(part.done)
		}
	}, func() { c.unorderedBytes.Release(byteCount) })
	c.metrics.envelopeRequests.Observe(float64(len(requests)))
	c.metrics.envelopeSeconds.Observe(time.Since(startedAt).Seconds())
}

func (c *Client) buildEnvelope(kind protocol.EnvelopeKind, requests []Request) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilderOfKind(kind, c.submitterID)
	for i, request := range requests {
		if !builder.AddRequest(request.RequestID, request.KeyID, request.Message) {
			panic(fmt.Sprintf("client: request %d of %d exceeds an envelope limit", i, len(requests)))
		}
	}
	envelope, err := protocol.ParseEnvelope(builder.Sign(c.clusterID, time.Now().Add(protocol.DefaultEnvelopeLifetime), c.submitterKey))
	if err != nil {
		panic(fmt.Sprintf("client: the envelope of %d validated requests is invalid: %v", len(requests), err))
	}
	return envelope
}
