package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/admission"
	"github.com/purlane/custody/internal/gateway/tokens"
)

const (
	maxBodySize = 64 << 20
	// maxDiscardSize bounds what is read of a body after an error.
	maxDiscardSize = 2 * maxBodySize
	// The process's memory is measured after every ceilingCheckSize bytes of a body, so never for a single request.
	ceilingCheckSize = 32 << 10
)

var errBodyTooLarge = client.Errorf(client.CodeTooLarge, "body has more than %d bytes", maxBodySize)

// limiterKey is the context key of the server's *admission.Limiter.
type limiterKey struct{}

// findLimiter returns nil if the server has no admission.
func findLimiter(request *http.Request) *admission.Limiter {
	limiter, _ := request.Context().Value(limiterKey{}).(*admission.Limiter)
	return limiter
}

// call is a request, with the memory and the connection that it holds.
type call struct {
	reservation
	request *http.Request
	// signer is nil for a caller without a valid token.
	signer *scopedSigner
	// callers and group are set once the token has permitted the route.
	callers   *callerTable
	group     tokens.RouteGroup
	readBytes int64
	readErr   error
	// bodyCharge is the part of the reservation that is for the body and the decoder's buffer.
	bodyCharge int64
	// decodedCount is the number of list elements so far, of which chargedCount have decodedSize in the reservation.
	decodedCount, chargedCount int
	admittedAt                 time.Time
	// requestCount is set by admitCall.
	requestCount int
	isAnonymous  bool
	// permitWait is how long the call waited for CPU time.
	permitWait time.Duration
	// cancelTimeout is set by admitCall.
	cancelTimeout context.CancelFunc
	// hasChargedResponse means that the response is a transfer of the reservation.
	hasChargedResponse bool
	// lookups is set by signPayouts.
	lookups *lookupCache
	// connection is set while the call keeps it from being closed.
	connection *connection
}

// waitForPermit reports whether the gateway has CPU time for the call. An HTTP/2 call has waited already.
func (c *call) waitForPermit() bool {
	hasPermit := true
	if conn := findAdmission(c.request); conn != nil {
		c.permitWait = conn.StartCall()
	} else if limiter := findLimiter(c.request); limiter != nil {
		c.permitWait, hasPermit = limiter.WaitForPermit()
	}
	return hasPermit
}

// openCall refuses what it can before any of the body is decoded.
func (c *call) openCall() error {
	if c.request.ContentLength > maxBodySize {
		return c.discardBody(errBodyTooLarge)
	}
	if err := c.reserveBytes(c.getCallSize()); err != nil {
		return c.discardBody(err)
	}
	c.startTransfer((*http.ResponseController).SetReadDeadline)
	return nil
}

// Read reads the body within maxBodySize and the memory budget.
// An error is permanent: the decoder reads again after one, and would miss the bytes that it dropped.
func (c *call) Read(buffer []byte) (count int, err error) {
	if c.readErr == nil {
		count, c.readErr = c.readWithinLimits(buffer)
	}
	return count, c.readErr
}

func (c *call) readWithinLimits(buffer []byte) (int, error) {
	// The read can wait for the caller, so all that the decoder holds is charged first. Its buffer grows ahead of a large value.
	if c.decodedCount > c.chargedCount || len(buffer) > maxPooledInput {
		if err := c.reserveUpload(int64(len(buffer))); err != nil {
			return 0, err
		}
	}
	count, err := c.request.Body.Read(buffer)
	c.readBytes += int64(count)
	c.recordProgress(count)
	if c.readBytes > maxBodySize {
		return 0, errBodyTooLarge
	}
	if c.readBytes/ceilingCheckSize != (c.readBytes-int64(count))/ceilingCheckSize && c.budget.isAboveCeiling() {
		return 0, errMemoryFull
	}
	if err := c.reserveUpload(c.readBytes); err != nil {
		return 0, err
	}
	return count, err
}

// reserveUpload charges the elements that have been decoded, and raises bodyCharge to byteCount.
func (c *call) reserveUpload(byteCount int64) error {
	addedBytes := max(byteCount-c.bodyCharge, 0) + int64(c.decodedCount-c.chargedCount)*decodedSize
	c.bodyCharge, c.chargedCount = max(c.bodyCharge, byteCount), c.decodedCount
	return c.reserveBytes(addedBytes)
}

// admitCall ends the upload, whose error is decodeErr. After it succeeds, no other
// caller can interrupt the call while it waits for the parties.
func (c *call) admitCall(resultCount int, decodeErr error) error {
	c.endTransfer()
	if err := cmp.Or(decodeErr, c.reserveBytes(max(int64(resultCount)*resultSize-int64(c.chargedCount)*decodedSize, 0))); err != nil {
		return c.discardBody(err)
	}
	if limiter := findLimiter(c.request); limiter != nil {
		admitBatch := limiter.AdmitBatch
		if c.isLookupBatch {
			admitBatch = limiter.AdmitLookupBatch
		}
		var isAdmitted bool
		if c.permitWait, isAdmitted = admitBatch(c.request.Context(), resultCount, c.permitWait); !isAdmitted {
			return errBacklog
		}
	}
	if problem := c.renewSigner(); problem != nil {
		return problem
	}
	if current, isTracked := c.request.Context().Value(connectionKey{}).(*connection); isTracked {
		if err := current.startCall(); err != nil {
			return err
		}
		c.connection = current
	}
	c.admittedAt, c.requestCount = time.Now(), resultCount
	c.request, c.cancelTimeout = deductWait(c.request, c.permitWait)
	return nil
}

// renewSigner applies a revocation, an expiry or a change of scope that came while the body arrived.
func (c *call) renewSigner() *client.Error {
	signer, problem := c.callers.authenticateCaller(c.request.Header, time.Now())
	if problem != nil {
		c.writer.Header().Set("WWW-Authenticate", "Bearer")
		return problem
	}
	c.signer = signer
	return signer.refuseRequest(signer.token.CheckRoutes(c.group))
}

// setRetryDelay leaves the default for HTTP/2. The admission stage sheds those attempts, and paces their retries.
func (c *call) setRetryDelay(problem *client.Error) {
	if limiter := findLimiter(c.request); limiter != nil && c.request.ProtoMajor == 1 && problem.IsRetryable() {
		c.writer.Header().Set("Retry-After", strconv.Itoa(int(limiter.SelectRetryDelay().Seconds())))
	}
}

// startResponse returns the writer of the response. If the caller does not read
// that, other calls can end it and take its memory.
func (c *call) startResponse() http.ResponseWriter {
	if c.isAnonymous {
		_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(anonymousTimeout))
		return c.writer
	}
	if c.isEvicted {
		c.closeHTTP1Connection()
	}
	c.startTransfer((*http.ResponseController).SetWriteDeadline)
	c.hasChargedResponse = true
	return chargedWriter{c.writer, &c.reservation}
}

// startProblem is startResponse for problem.
func (c *call) startProblem(problem *client.Error) http.ResponseWriter {
	if !problem.IsRetryable() {
		return c.startResponse()
	}
	c.releaseBytes() // The body and the results are no longer referenced.
	writer := c.startResponse()
	if c.exemptFromEviction() {
		c.endTransfer()
	}
	return writer
}

// closeHTTP1Connection must follow a read deadline, which cancels the context of the connection's later calls too.
func (c *call) closeHTTP1Connection() {
	if c.request.ProtoMajor == 1 {
		c.writer.Header().Set("Connection", "close")
	}
}

func (c *call) closeCall() {
	if c.hasChargedResponse {
		// The server would flush after the handler has returned, when nothing counts the call's memory.
		_ = http.NewResponseController(c.writer).Flush()
	}
	c.releaseBytes()
	if c.cancelTimeout != nil {
		c.cancelTimeout()
	}
	if c.connection != nil {
		c.connection.endCall()
	}
}

// discardBody returns the problem for cause, an error of reading or decoding.
// It first reads the rest of the body.
func (c *call) discardBody(cause error) *client.Error {
	c.releaseBytes()
	if errors.Is(cause, os.ErrDeadlineExceeded) || c.isEvicted {
		c.closeHTTP1Connection()
		return client.Errorf(client.CodeRequestTimeout, "only %d bytes of the body arrived in time; this call sent nothing", c.readBytes)
	}
	c.skipBody()
	if problem, ok := errors.AsType[*client.Error](cause); ok {
		return problem
	}
	return client.Errorf(client.CodeInvalidRequest, "body is not valid JSON: %.200s", strings.TrimPrefix(cause.Error(), "jsontext: "))
}

// skipBody reads the rest of the body, because a caller that writes all of it
// before reading would otherwise see a connection reset instead of the response.
func (c *call) skipBody() {
	awaitsContinue := c.readBytes == 0 && strings.EqualFold(c.request.Header.Get("Expect"), "100-continue")
	if awaitsContinue || c.request.ContentLength == 0 || c.request.ContentLength > maxDiscardSize {
		return
	}
	if !c.isAnonymous {
		// The upload can stall, so it is a transfer that other calls may end. It is read even if the budget is exhausted.
		if c.reserveBytes(c.getCallSize()) != nil {
			c.reserveMinimum(c.getCallSize())
		}
		c.startTransfer((*http.ResponseController).SetReadDeadline)
		defer c.releaseBytes()
	}
	_, _ = io.CopyN(io.Discard, c.request.Body, maxDiscardSize)
}
