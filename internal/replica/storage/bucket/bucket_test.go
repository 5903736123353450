package bucket_test

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/replica/storage/bucket"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/s3server"
)

func putBytes(ctx context.Context, location bucket.Bucket, name string, content []byte) error {
	return location.PutObject(ctx, name, io.MultiReader(bytes.NewReader(content)), int64(len(content)))
}

// checkVersions replaces the object with name.
func checkVersions(t *testing.T, location bucket.Bucket, name string) {
	info := assert.RequireValue(location.SyncObject(t.Context(), name))
	versions := map[string]string{}
	assert.RequireNoError(t, location.ListObjects(t.Context(), func(name string, info bucket.ObjectInfo) {
		if versions[name] = info.Version; time.Since(info.ChangedAt).Abs() > time.Hour {
			t.Errorf("%s has changed at %s, expected about now", name, info.ChangedAt)
		}
	}))
	assert.RequireNoError(t, putBytes(t.Context(), location, name, []byte("shorter")))
	if replaced := assert.RequireValue(location.SyncObject(t.Context(), name)); versions[name] != info.Version || replaced.Version == info.Version {
		t.Errorf("the version is %q, in the listing %q, and after a write %q", info.Version, versions[name], replaced.Version)
	}
	if _, err := location.SyncObject(t.Context(), name[:len(name)-1]); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the sync of an absent object has error %v, expected fs.ErrNotExist", err)
	}
}

// checkContract writes an object of size bytes, and objectCount small ones.
func checkContract(t *testing.T, location bucket.Bucket, size int64, objectCount int) {
	ctx, content := t.Context(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if _, err := location.ReadObject(ctx, "log/large", 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an absent object has error %v, expected fs.ErrNotExist", err)
	}
	assert.RequireNoError(t, errors.Join(putBytes(ctx, location, "log/large", []byte("replaced")), putBytes(ctx, location, "log/large", content)))
	for _, span := range [][2]int64{{0, size}, {0, 2 * size}, {0, 1}, {7, 100}, {7, 0}, {size - 5, 100}, {size, 1}, {size + 9, 1}} {
		data, err := location.ReadObject(ctx, "log/large", span[0], span[1])
		if expected := content[min(span[0], size):min(span[0]+span[1], size)]; err != nil || !bytes.Equal(data, expected) {
			t.Errorf("the range %v has %d bytes and error %v, expected the %d stored bytes", span, len(data), err, len(expected))
		}
	}

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	if err := putBytes(cancelled, location, "log/large", []byte("cancelled")); err == nil {
		t.Error("a cancelled upload has succeeded")
	}
	if data, err := location.ReadObject(ctx, "log/large", 0, 9); !bytes.Equal(data, content[:9]) {
		t.Errorf("the object starts with %q after a cancelled upload, with error %v", data, err)
	}
	if err := location.ListObjects(cancelled, func(string, bucket.ObjectInfo) {}); err == nil {
		t.Error("a cancelled listing has succeeded")
	}

	if err := location.PutObject(ctx, "log/large", io.MultiReader(bytes.NewReader(make([]byte, size-1)), iotest.ErrReader(io.ErrClosedPipe)), size); err == nil {
		t.Error("an upload whose content has failed has succeeded")
	}
	if data, err := location.ReadObject(ctx, "log/large", 0, 9); !bytes.Equal(data, content[:9]) {
		t.Errorf("the object starts with %q after a failed upload, with error %v", data, err)
	}
	checkVersions(t, location, "log/large")

	expected := []string{"log/large"}
	for i := range objectCount {
		expected = append(expected, fmt.Sprintf("small-%04d", i))
		assert.RequireNoError(t, putBytes(ctx, location, expected[i+1], []byte{1}))
	}
	var names []string
	assert.RequireNoError(t, location.ListObjects(ctx, func(name string, _ bucket.ObjectInfo) { names = append(names, name) }))
	if slices.Sort(names); !slices.Equal(names, expected) {
		t.Errorf("the listing has %d names from %q, expected %d", len(names), names[:min(len(names), 3)], len(expected))
	}
}

func TestDirectory(t *testing.T) {
	checkContract(t, bucket.NewDirectory(t.TempDir(), 0), 200_000, 3)
}

func TestDirectoryKeepsConfirmedObjectAfterPowerLoss(t *testing.T) {
	disk := durabletest.NewDisk(t, 1)
	location := bucket.NewDirectory(filepath.Join(disk.Directory, "archive"), 0)
	assert.RequireNoError(t, putBytes(t.Context(), location, "log/level-0/object", []byte("content")))
	disk.CutPower()
	disk.Restart(durabletest.LoseAllWrites)
	if data, err := location.ReadObject(t.Context(), "log/level-0/object", 0, 100); string(data) != "content" {
		t.Errorf("the object has %q and error %v", data, err)
	}
}

func TestUploadIsPaced(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := putBytes(ctx, bucket.NewDirectory(t.TempDir(), 1), "object", make([]byte, 1<<20)); err == nil {
		t.Error("a megabyte was uploaded within its timeout at one byte a second")
	}
}

// slowReader returns 64 KiB in each second.
type slowReader struct{}

func (slowReader) Read(buffer []byte) (int, error) {
	count := min(len(buffer), 64<<10)
	time.Sleep(time.Second * time.Duration(count) / (64 << 10))
	return count, nil
}

func TestUploadTimesOutOnlyIfTheArchiveIsSlow(t *testing.T) {
	const size = 4 << 20
	synctest.Test(t, func(t *testing.T) {
		assert.RequireNoError(t, bucket.NewDirectory(t.TempDir(), 0).PutObject(t.Context(), "object", slowReader{}, size))
		err := putBytes(t.Context(), bucket.NewDirectory(t.TempDir(), 64<<10), "object", make([]byte, size))
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, bucket.ErrInconclusive) {
			t.Errorf("an archive that takes 64 KiB a second has the error %v, expected an inconclusive timeout", err)
		}
	})
}

// blockedReader fails once isReleased is closed.
type blockedReader struct{ isReading, isReleased chan struct{} }

func (r blockedReader) Read([]byte) (int, error) {
	close(r.isReading)
	<-r.isReleased
	return 0, io.ErrClosedPipe
}

func TestAbandonedWriteSharesNoFileWithItsRetry(t *testing.T) {
	location, content := bucket.NewDirectory(t.TempDir(), 0), blockedReader{make(chan struct{}), make(chan struct{})}
	defer close(content.isReleased)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-content.isReading
		cancel()
	}()
	if err := location.PutObject(ctx, "object", content, 1); !errors.Is(err, bucket.ErrInconclusive) {
		t.Errorf("the abandoned write has error %v, expected ErrInconclusive", err)
	}
	assert.CheckErrorText(t, putBytes(t.Context(), location, "object", []byte{1}), "has not ended")
}

func openMockS3(t *testing.T, handler http.HandlerFunc) bucket.Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return assert.RequireValue(bucket.NewS3(bucket.S3Location{
		Endpoint: assert.RequireValue(url.Parse(server.URL)), Region: "region", Bucket: "bucket", AccessKeyID: "id", SecretAccessKey: "secret",
	}, 0))
}

func TestOnlyAnswersAboutAnObjectAreConclusive(t *testing.T) {
	for _, test := range []struct {
		status       int
		code         string
		isConclusive bool
	}{
		{http.StatusServiceUnavailable, "SlowDown", false},
		{http.StatusTooManyRequests, "TooManyRequests", false},
		{http.StatusBadRequest, "RequestTimeout", false},
		{http.StatusOK, "IgnoredRange", false},
		{http.StatusForbidden, "InvalidObjectState", true},
		{http.StatusNotFound, "NoSuchKey", true},
	} {
		t.Run(test.code, func(t *testing.T) {
			t.Parallel()
			location := openMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				response.WriteHeader(test.status)
				fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", test.code)
			})
			if _, err := location.ReadObject(t.Context(), "object", 5, 5); err == nil || errors.Is(err, bucket.ErrInconclusive) == test.isConclusive {
				t.Errorf("the error is %v, expected one with isConclusive %t", err, test.isConclusive)
			}
		})
	}
}

func TestExpiringObjectIsNotDurable(t *testing.T) {
	location := openMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("X-Amz-Expiration", `expiry-date="Fri, 23 Dec 2033 00:00:00 GMT", rule-id="cleanup"`)
		fmt.Fprint(response, "<ListBucketResult><Contents><Key>object</Key><Size>1</Size></Contents></ListBucketResult>")
	})
	_, err := location.SyncObject(t.Context(), "object")
	if assert.CheckErrorText(t, err, `rule "cleanup" deletes the object on 2033-12-23`); !errors.Is(err, bucket.ErrInconclusive) {
		t.Errorf("the error %v would cause an upload", err)
	}
}

func TestS3OverTLS(t *testing.T) {
	server := s3server.Start(t)
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(server.Endpoint))
	proxy.Config.ErrorLog = log.New(io.Discard, "", 0)
	proxy.StartTLS()
	defer proxy.Close()
	location := bucket.S3Location{
		Endpoint: assert.RequireValue(url.Parse(proxy.URL)), Region: s3server.Region, Bucket: s3server.Bucket, Prefix: "party-1/",
		AccessKeyID: s3server.AccessKeyID, SecretAccessKey: s3server.SecretAccessKey,
	}
	assert.CheckErrorText(t, putBytes(t.Context(), assert.RequireValue(bucket.NewS3(location, 0)), "object", []byte{1}), "unknown authority")

	authorityPath := filepath.Join(t.TempDir(), "authority.pem")
	assert.RequireNoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", authorityPath)
	checkContract(t, assert.RequireValue(bucket.NewS3(location, 1<<30)), 20<<20, 3)
}

func TestS3(t *testing.T) {
	server := s3server.Start(t)
	location := bucket.S3Location{
		Endpoint: server.Endpoint, Region: s3server.Region, Bucket: s3server.Bucket, Prefix: "party-1/",
		AccessKeyID: s3server.AccessKeyID, SecretAccessKey: s3server.SecretAccessKey,
	}
	openBucket := func(edit func(*bucket.S3Location)) bucket.Bucket {
		edited := location
		edit(&edited)
		return assert.RequireValue(bucket.NewS3(edited, 1<<30))
	}
	assert.RequireNoError(t, putBytes(t.Context(), openBucket(func(l *bucket.S3Location) { l.Prefix = "party-10/" }), "other", []byte{1}))
	own := openBucket(func(*bucket.S3Location) {})
	// The large object has three parts, and the listing two pages.
	checkContract(t, own, 40<<20, 1100)

	// Neither is an absent object, which the archiver would try to repair.
	for _, edit := range []func(*bucket.S3Location){
		func(l *bucket.S3Location) { l.SecretAccessKey = "wrong" },
		func(l *bucket.S3Location) { l.Bucket = "absent" },
	} {
		if _, err := openBucket(edit).ReadObject(t.Context(), "log/large", 0, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a wrong secret or bucket has error %v", err)
		}
	}

	server.Pause(t)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := own.ReadObject(ctx, "log/large", 0, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a read from a paused server has error %v, expected a timeout", err)
	}
}
