package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/time/rate"
)

// maxIdleConnections keeps a connection for each permit of the store's remote reads.
const maxIdleConnections = 128

// S3Location is a prefix in an S3 bucket, with static credentials.
type S3Location struct {
	Endpoint *url.URL
	// Region is never empty, so that the client does not ask the endpoint for it.
	Region, Bucket string
	// Prefix is empty or ends with a slash.
	Prefix                       string
	AccessKeyID, SecretAccessKey string
}

type s3Bucket struct {
	client         *minio.Core
	bucket, prefix string
}

// NewS3 sends no request. It takes no credentials from the environment or from instance metadata.
// uploadBytesPerSecond is 0 for no limit.
func NewS3(location S3Location, uploadBytesPerSecond uint64) (Bucket, error) {
	isSecure := location.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	client, err := minio.NewCore(location.Endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(location.AccessKeyID, location.SecretAccessKey, ""),
		Secure: isSecure, Transport: pacedTransport{transport, newUploadLimiter(uploadBytesPerSecond)}, Region: location.Region, MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %s: %w", location.Endpoint, err)
	}
	return &s3Bucket{client, location.Bucket, location.Prefix}, nil
}

// pacedTransport paces request bodies. The client buffers each part, so pacing its input would leave bursts.
type pacedTransport struct {
	transport *http.Transport
	uploads   *rate.Limiter
}

func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = pacedReader{request.Body, request.Context(), t.uploads}
	}
	response, err := t.transport.RoundTrip(request)
	// The client hides the status. A server that ignores the range sends the start of the object, which would look like damage.
	if requested := request.Header.Get("Range"); err == nil && response.StatusCode == http.StatusOK && requested != "" && !strings.HasPrefix(requested, "bytes=0-") {
		return nil, errors.Join(fmt.Errorf("the response to the range %s has status 200, expected 206; the endpoint must support ranged reads", requested), response.Body.Close())
	}
	return response, err
}

func (b *s3Bucket) PutObject(ctx context.Context, name string, content io.Reader, size int64) error {
	return runUpload(ctx, content, size, func(ctx context.Context, content io.Reader) error {
		// A bucket with an object lock requires Content-MD5.
		_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, content, size, minio.PutObjectOptions{SendContentMd5: true})
		return b.describeError("write", name, err)
	})
}

func (b *s3Bucket) ReadObject(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, _, err := b.readRange(ctx, name, offset, length)
	return data, err
}

func (b *s3Bucket) readRange(ctx context.Context, name string, offset, length int64) (data []byte, object minio.ObjectInfo, err error) {
	if length == 0 {
		return nil, object, nil
	}
	ctx, cancel := withTransferTimeout(ctx, length)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, object, err
	}
	body, object, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return nil, object, nil
	} else if err != nil {
		return nil, object, b.describeError("read", name, err)
	}
	defer body.Close()
	data, err = io.ReadAll(io.LimitReader(body, length))
	return data, object, b.describeError("read", name, err)
}

// SyncObject writes nothing, because S3 serves only durable objects.
func (b *s3Bucket) SyncObject(ctx context.Context, name string) (info ObjectInfo, err error) {
	ctx, cancel := withTransferTimeout(ctx, 0)
	defer cancel()
	// The version comes from a listing, because some servers spell the ETag differently in a header.
	err = b.listPrefix(ctx, name, func(listedName string, listed ObjectInfo) {
		if listedName == name {
			info = listed
		}
	})
	if err != nil {
		return info, markInconclusive(err)
	} else if info.Version == "" {
		return info, b.describeError("find", name, minio.ErrorResponse{Code: minio.NoSuchKey})
	}
	_, object, err := b.readRange(ctx, name, 0, 1)
	if err == nil && !object.Expiration.IsZero() {
		err = b.describeError("keep", name, fmt.Errorf("the lifecycle rule %q deletes the object on %s; remove that rule", object.ExpirationRuleID, object.Expiration.Format(time.DateOnly)))
	}
	return info, err
}

func (b *s3Bucket) ListObjects(ctx context.Context, visit func(name string, info ObjectInfo)) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	return b.listPrefix(ctx, "", visit)
}

func (b *s3Bucket) listPrefix(ctx context.Context, prefix string, visit func(name string, info ObjectInfo)) error {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return b.describeError("list", prefix, object.Err)
		}
		visit(strings.TrimPrefix(object.Key, b.prefix), ObjectInfo{
			Version: fmt.Sprintf("%d %s %d", object.Size, object.ETag, object.LastModified.Unix()), ChangedAt: object.LastModified,
		})
	}
	// The iterator ends without an error if it is cancelled between two pages.
	return b.describeError("list", prefix, ctx.Err())
}

// inconclusiveStatuses are those of an overloaded or unreachable server. Status 500 can be due to one object's lost data.
var inconclusiveStatuses = []int{
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

// describeError takes each failure without an error response of the server as inconclusive.
func (b *s3Bucket) describeError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch response, found := errors.AsType[minio.ErrorResponse](err); {
	case found && response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case !found || slices.Contains(inconclusiveStatuses, response.StatusCode) || response.Code == "RequestTimeout" || response.Code == "SlowDown":
		err = markInconclusive(err)
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.bucket, b.prefix, name, err)
}
