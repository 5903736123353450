package service

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/httpauth"
)

const (
	// batchGap is the least time between two batches that are not full. It trades the wait of a payout against the
	// signatures that each party checks; journal/approval-service.md has the measurements. An idle Caller does not wait.
	batchGap = 2 * time.Millisecond
	// After a call has timed out, and until one ends otherwise, a payout waits only for outageWait. So a server
	// that hangs does not delay the other payouts of each batch. That lasts for outageDuration after the latest timeout.
	outageWait     = 250 * time.Millisecond
	outageDuration = time.Minute
	// maxQueueSize holds the payouts of eight seconds at 12,000/s.
	maxQueueSize = 100_000
	// pingInterval detects a dead HTTP/2 connection, which would otherwise fail every call until TCP gives up.
	pingInterval    = 3 * time.Second
	idleTimeout     = time.Minute
	warningInterval = time.Second
	maxProblemSize  = 1 << 10
)

// Question is one payout that waits for a server's answer.
type Question struct {
	Payout *approver.Payout
	// Answers must have room for the answer. A Question that is still queued after its Caller's timeout gets none.
	Answers chan<- Answer

	deadline   time.Time
	isAnswered bool
}

func (q *Question) sendAnswer(answer Answer) {
	if !q.isAnswered {
		q.isAnswered = true
		q.Answers <- answer
	}
}

// Caller merges Questions into calls to one approval service or endpoint. It is safe for concurrent use.
type Caller struct {
	// Name is the kind of the server and its host.
	Name    string
	Timeout time.Duration

	server        config.RemoteServer
	transport     *http.Transport
	authorization atomic.Pointer[string]
	// exchangeBatch makes one call. Its error becomes the answer of each Question that it has not answered.
	exchangeBatch func(context.Context, *Caller, []Question) error
	maxInFlight   int
	logger        *slog.Logger
	warnings      rate.Sometimes

	mutex         sync.Mutex // guards the fields below
	queue         []Question
	inFlightCount int
	lastSentAt    time.Time
	isTimerSet    bool
	// lastEndedAt is when a call last ended without a timeout.
	lastEndedAt, outageEnd time.Time
}

func newCaller(kind string, server config.RemoteServer, timeout time.Duration, maxInFlight int, logger *slog.Logger) (*Caller, error) {
	if err := httpauth.CheckURL(kind, server.URL); err != nil {
		return nil, err
	}
	tlsConfig, err := httpauth.LoadClientConfig(server.CAFile)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	parsed, _ := url.Parse(server.URL) // CheckURL has parsed it.
	c := &Caller{Name: kind + " " + parsed.Host, Timeout: timeout, server: server, maxInFlight: maxInFlight, logger: logger, warnings: rate.Sometimes{Interval: warningInterval}}
	c.transport = http.DefaultTransport.(*http.Transport).Clone()
	c.transport.TLSClientConfig, c.transport.DisableCompression, c.transport.IdleConnTimeout = tlsConfig, true, idleTimeout
	c.transport.MaxConnsPerHost, c.transport.MaxIdleConnsPerHost, c.transport.MaxIdleConns = maxInFlight, maxInFlight, maxInFlight
	c.transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingInterval}
	useToken, err := c.LoadToken()
	if err != nil {
		return nil, err
	}
	useToken()
	return c, nil
}

// LoadToken reads the server's token_file. The Caller sends that token once useToken is called.
func (c *Caller) LoadToken() (useToken func(), err error) {
	token, err := config.LoadPrivateToken(c.server.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("token_file of %s: %w", c.Name, err)
	}
	return func() { c.authorization.Store(new("Bearer " + token)) }, nil
}

// AskQuestions does not block. Its caller should wait for the answers for c.Timeout.
func (c *Caller) AskQuestions(questions []Question) {
	deadline := time.Now().Add(c.Timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.outageEnd) {
		questions = c.limitWait(questions)
	}
	for _, question := range questions {
		if question.deadline = deadline; len(c.queue) < maxQueueSize {
			c.queue = append(c.queue, question)
		} else {
			question.sendAnswer(Answer{Refusal: &Refusal{fmt.Sprintf("%d payouts already wait for the %s", maxQueueSize, c.Name), true}})
		}
	}
	c.startBatches()
}

// limitWait returns the questions to ask instead of questions. It passes on their answers until outageWait has
// passed, and then refuses the rest. The calls go on, so the first one that is answered ends the outage.
func (c *Caller) limitWait(questions []Question) []Question {
	deadline := time.Now().Add(min(outageWait, c.Timeout))
	originals, substitutes, answers := slices.Clone(questions), make([]Question, len(questions)), make([]chan Answer, len(questions))
	for i := range questions {
		answers[i] = make(chan Answer, 1)
		substitutes[i] = Question{Payout: questions[i].Payout, Answers: answers[i]}
	}
	go func() {
		refusal := &Refusal{fmt.Sprintf("the %s has not answered within %s, and an earlier call to it timed out after %s", c.Name, outageWait, c.Timeout), true}
		for i := range originals {
			answer, hasAnswer := WaitForAnswer(context.Background(), answers[i], deadline)
			if !hasAnswer {
				answer.Refusal = refusal
			}
			originals[i].sendAnswer(answer)
		}
	}()
	return substitutes
}

// NewTimeoutRefusal stands for an answer that has not come within c.Timeout.
func (c *Caller) NewTimeoutRefusal() *Refusal {
	reason := fmt.Sprintf("the %s has not answered within %s", c.Name, c.Timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) >= maxBatchSize {
		reason += fmt.Sprintf(", which includes the wait for one of its %d concurrent calls", c.maxInFlight)
	}
	return &Refusal{reason, true}
}

// computeGap returns the least time from the latest batch to one that is not full. It grows with the calls in flight, so that
// starting all of them takes c.Timeout. By then the first has ended, so no payout spends its timeout waiting for a free call.
func (c *Caller) computeGap() time.Duration {
	usedPart := float64(c.inFlightCount) / float64(c.maxInFlight)
	return max(batchGap, time.Duration(3*usedPart*usedPart*float64(c.Timeout)/float64(c.maxInFlight)))
}

// startBatches requires the mutex.
func (c *Caller) startBatches() {
	for len(c.queue) > 0 && c.inFlightCount < c.maxInFlight {
		now := time.Now()
		if remainingGap := c.computeGap() - now.Sub(c.lastSentAt); remainingGap > 0 && len(c.queue) < maxBatchSize {
			if !c.isTimerSet {
				c.isTimerSet = true
				time.AfterFunc(remainingGap, c.endGap)
			}
			return
		}
		count := min(len(c.queue), maxBatchSize)
		batch := slices.DeleteFunc(slices.Clone(c.queue[:count]), func(question Question) bool { return now.After(question.deadline) })
		clear(c.queue[:count])
		if c.queue = c.queue[count:]; len(batch) > 0 {
			c.inFlightCount, c.lastSentAt = c.inFlightCount+1, now
			go c.sendBatch(batch)
		}
	}
}

func (c *Caller) endGap() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isTimerSet = false
	c.startBatches()
}

func (c *Caller) sendBatch(batch []Question) {
	ctx, cancel := context.WithDeadline(context.Background(), batch[len(batch)-1].deadline)
	defer cancel()
	startedAt := time.Now()
	err := c.exchangeBatch(ctx, c, batch)
	c.recordOutcome(startedAt, err != nil && ctx.Err() != nil)
	if err != nil {
		refusal := &Refusal{fmt.Sprintf("the call to the %s failed: %.*s", c.Name, maxReasonLength, err), true}
		if ctx.Err() != nil {
			refusal = c.NewTimeoutRefusal()
		}
		for i := range batch {
			batch[i].sendAnswer(Answer{Refusal: refusal})
		}
		c.warnings.Do(func() { c.logger.Warn("payouts got no decision", "server", c.Name, "error", err) })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inFlightCount--
	c.startBatches()
}

func (c *Caller) recordOutcome(startedAt time.Time, hasTimedOut bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !hasTimedOut {
		c.lastEndedAt, c.outageEnd = time.Now(), time.Time{}
	} else if !c.lastEndedAt.After(startedAt) {
		c.outageEnd = time.Now().Add(outageDuration)
	}
}

// postBody calls readResponse with the body of a response with status 200. It follows no redirect.
func (c *Caller) postBody(ctx context.Context, body []byte, readResponse func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.server.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", *c.authorization.Load())
	request.Header.Set("Content-Type", "application/json")
	// This marks the call as idempotent without sending the field, so the transport repeats it if an idle connection was closed.
	request.Header["Idempotency-Key"] = nil
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		// The body is not shown, since the reason reaches callers of the gateway.
		_, _ = io.CopyN(io.Discard, response.Body, maxProblemSize)
		return fmt.Errorf("status is %d %s, expected 200", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return readResponse(io.LimitReader(response.Body, maxResponseSize))
}

// WaitForAnswer returns an answer that has already come even if ctx has ended or the deadline has passed.
func WaitForAnswer(ctx context.Context, answers <-chan Answer, deadline time.Time) (answer Answer, hasAnswer bool) {
	if len(answers) > 0 {
		return <-answers, true
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case answer = <-answers:
		return answer, true
	case <-timer.C:
	case <-ctx.Done():
	}
	return Answer{}, false
}
