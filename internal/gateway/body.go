package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"github.com/purlane/custody/client"
)

const (
	maxBodySize = 64 << 20
	// memoryLimit bounds the bodies and results of all calls in progress.
	memoryLimit = 256 << 20
	// resultSize estimates the memory of one result, apart from its message.
	resultSize = 2 << 10
	// maxDiscardSize bounds what is read of a body after an error.
	maxDiscardSize = 2 * maxBodySize
)

type memoryBudget struct {
	limit    int64
	reserved atomic.Int64
}

// requestBody reads a call's body within maxBodySize and the memory budget.
type requestBody struct {
	request       *http.Request
	budget        *memoryBudget
	readBytes     int64
	reservedBytes int64
}

func newRequestBody(request *http.Request, budget *memoryBudget) *requestBody {
	return &requestBody{request: request, budget: budget}
}

// Read reserves a declared length before it reads any byte, so that concurrent
// large bodies do not all fail when they are half read.
func (b *requestBody) Read(buffer []byte) (int, error) {
	if err := b.reserveBody(b.request.ContentLength); err != nil {
		return 0, err
	}
	count, err := b.request.Body.Read(buffer)
	b.readBytes += int64(count)
	if err := b.reserveBody(b.readBytes); err != nil {
		return 0, err
	}
	return count, err
}

func (b *requestBody) reserveBody(size int64) error {
	if size > maxBodySize {
		return client.Errorf(client.CodeTooLarge, "body has more than %d bytes", maxBodySize)
	}
	return b.reserveMemory(size - b.reservedBytes)
}

func (b *requestBody) reserveResults(count int) error {
	return b.reserveMemory(int64(count) * resultSize)
}

func (b *requestBody) reserveMemory(size int64) error {
	if size <= 0 {
		return nil
	}
	if b.budget.reserved.Add(size) > b.budget.limit {
		b.budget.reserved.Add(-size)
		return client.Errorf(client.CodeOverloaded, "calls in progress fill the gateway's %d bytes of memory; this call sent nothing", b.budget.limit)
	}
	b.reservedBytes += size
	return nil
}

func (b *requestBody) releaseMemory() {
	b.budget.reserved.Add(-b.reservedBytes)
	b.reservedBytes = 0
}

// discardRest returns the problem for cause, an error of reading or decoding.
// It first reads the rest of the body, because a caller that writes all of it
// before reading would otherwise see a connection reset instead of the problem.
func (b *requestBody) discardRest(cause error) *client.Error {
	b.releaseMemory()
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return client.Errorf(client.CodeRequestTimeout, "only %d bytes of the body arrived in time; this call sent nothing", b.readBytes)
	}
	awaitsContinue := b.readBytes == 0 && strings.EqualFold(b.request.Header.Get("Expect"), "100-continue")
	if !awaitsContinue && b.request.ContentLength <= maxDiscardSize {
		_, _ = io.CopyN(io.Discard, b.request.Body, maxDiscardSize)
	}
	if problem, ok := errors.AsType[*client.Error](cause); ok {
		return problem
	}
	return client.Errorf(client.CodeInvalidRequest, "body is not valid JSON: %.200s", strings.TrimPrefix(cause.Error(), "jsontext: "))
}
