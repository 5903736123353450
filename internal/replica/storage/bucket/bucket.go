// Package bucket stores named objects in a directory or an S3 bucket. It has no
// operation that deletes one, so a bucket may have an object lock and versioning.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"golang.org/x/time/rate"
)

// ErrInconclusive marks a failure that says nothing about an object's content, such as a timeout or throttling.
var ErrInconclusive = errors.New("the archive gave no usable answer")

func markInconclusive(err error) error { return fmt.Errorf("%w: %w", ErrInconclusive, err) }

// ObjectInfo describes a stored object.
type ObjectInfo struct {
	// Version changes when the object is written, truncated or replaced.
	Version string
	// ChangedAt is the time of that change by the server's clock. A copy cannot keep it.
	ChangedAt time.Time
	// File is nil unless SyncObject has found that the object is a file of this machine.
	File fs.FileInfo
}

// Bucket is safe for concurrent use. A name is a relative path with slashes. Each call ends
// soon after its context, and has a timeout that grows with its size.
type Bucket interface {
	// PutObject durably creates or replaces an object of size bytes. A failure, also one of content, leaves the old or the new object.
	// Its timeout does not include the waits for content.
	PutObject(ctx context.Context, name string, content io.Reader, size int64) error
	// ReadObject returns length bytes from offset, or fewer if the object ends. It bypasses this
	// machine's caches. The error for an absent object matches fs.ErrNotExist.
	ReadObject(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// SyncObject makes an object durable, whichever program has written it. It can return
	// ObjectInfo.File together with an error. It fails for an object that the provider is going to delete.
	SyncObject(ctx context.Context, name string) (ObjectInfo, error)
	// ListObjects calls visit with the name and description of each object. The calls are serial, and end before it returns.
	ListObjects(ctx context.Context, visit func(name string, info ObjectInfo)) error
}

const (
	requestTimeout = 30 * time.Second
	// minBytesPerSecond is the lowest rate at which a transfer does not time out.
	minBytesPerSecond = 256 << 10
	// listTimeout allows a second for each page of the million objects of ten years.
	listTimeout = 20 * time.Minute
)

func computeTransferTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

func withTransferTimeout(ctx context.Context, byteCount int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, computeTransferTimeout(byteCount))
}

// runUpload calls upload with the timeout for size bytes. The waits for content do not count, since peers may supply it at any rate.
func runUpload(ctx context.Context, content io.Reader, size int64, upload func(context.Context, io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := computeTransferTimeout(size)
	timeoutErr := fmt.Errorf("the archive has not taken %d bytes within %s: %w", size, timeout, context.DeadlineExceeded)
	source := &untimedReader{Reader: content, deadline: time.Now().Add(timeout), timer: time.AfterFunc(timeout, func() { cancel(timeoutErr) })}
	defer source.timer.Stop()
	err := upload(ctx, source)
	if err != nil && errors.Is(context.Cause(ctx), timeoutErr) && !errors.Is(err, timeoutErr) {
		return fmt.Errorf("%w: %w", timeoutErr, err)
	}
	return err
}

// untimedReader postpones timer, which expires at deadline, by the duration of each read.
type untimedReader struct {
	io.Reader
	timer    *time.Timer
	deadline time.Time
}

func (r *untimedReader) Read(buffer []byte) (int, error) {
	if remaining := time.Until(r.deadline); r.timer.Stop() {
		defer func() {
			r.deadline = time.Now().Add(remaining)
			r.timer.Reset(remaining)
		}()
	}
	return r.Reader.Read(buffer)
}

// paceStepBytes is the most that an upload sends without waiting for its limiter.
const paceStepBytes = 64 << 10

// newUploadLimiter takes 0 for no limit.
func newUploadLimiter(bytesPerSecond uint64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), paceStepBytes)
}

// pacedReader keeps an upload from filling a link that signing needs too. It fails once ctx has ended.
type pacedReader struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), paceStepBytes)])
	if waitErr := r.limiter.WaitN(r.ctx, count); waitErr != nil {
		return 0, waitErr
	}
	return count, err
}
