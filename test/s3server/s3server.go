// Package s3server runs SeaweedFS, a real S3 server, for a test. It listens only on
// loopback, accepts only its static credentials, and sends no telemetry.
package s3server

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// The one bucket and the credentials of each server.
const (
	Bucket          = "custody"
	Region          = "us-east-1"
	AccessKeyID     = "test-access-key"
	SecretAccessKey = "test-secret-key"
)

// Server ends with its test.
type Server struct {
	// Endpoint is a proxy that adds the delay of SetDelay.
	Endpoint *url.URL
	// Client lets the test damage objects.
	Client  *minio.Client
	process *os.Process
	delay   atomic.Int64
}

// Start returns once Bucket accepts objects. It skips the test outside the full suite, and without the program weed.
func Start(t testing.TB) *Server {
	t.Helper()
	suite.RequireFull(t)
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skipf("the test needs SeaweedFS: %v", err)
	}
	directory, basePort := t.TempDir(), cluster.ReservePorts(t)
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, AccessKeyID, SecretAccessKey)
	assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	// The default address is that of a network interface. A relative path keeps a socket's name short.
	command := exec.Command("weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.telemetry.url=",
		"-s3", "-s3.config=s3.json", "-s3.iam=false", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0")
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", service, basePort+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*i+1))
		// No flag moves this socket.
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, basePort+2*i+1)) })
	}
	output := assert.RequireValue(os.Create(filepath.Join(directory, "output")))
	// It inherits no credentials, proxy or configuration file.
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, []string{"HOME=" + directory}, output, output
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_, _, _ = command.Process.Kill(), command.Wait(), output.Close()
		if text, _ := os.ReadFile(output.Name()); t.Failed() {
			t.Logf("end of the S3 server's output:\n%s", text[max(len(text)-1500, 0):])
		}
	})

	server, direct := &Server{process: command.Process}, &url.URL{Scheme: "http", Host: fmt.Sprintf("127.0.0.1:%d", basePort)}
	server.startProxy(t, direct)
	server.Client = assert.RequireValue(minio.New(direct.Host, &minio.Options{
		Creds: credentials.NewStaticV4(AccessKeyID, SecretAccessKey, ""), Region: Region, MaxRetries: 1,
	}))
	cluster.WaitUntil(t, "the S3 server", func() error { return server.createBucket(t.Context()) })
	return server
}

// startProxy keeps the Host header, which the signature of a request covers.
func (s *Server) startProxy(t testing.TB, target *url.URL) {
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport, forwarder.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 512}, log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(time.Duration(s.delay.Load()))
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
	})
	s.Endpoint = assert.RequireValue(url.Parse(proxy.URL))
}

// SetDelay delays each later request to Endpoint.
func (s *Server) SetDelay(delay time.Duration) { s.delay.Store(int64(delay)) }

func (s *Server) createBucket(ctx context.Context) error {
	if exists, err := s.Client.BucketExists(ctx, Bucket); err != nil {
		return err
	} else if !exists {
		if err := s.Client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{Region: Region}); err != nil {
			return err
		}
	}
	// The first object waits for a volume.
	_, err := s.Client.PutObject(ctx, Bucket, "ready", strings.NewReader("ready"), int64(len("ready")), minio.PutObjectOptions{})
	return err
}

// Pause makes the server accept connections and answer none, until Resume.
func (s *Server) Pause(t testing.TB) {
	t.Helper()
	assert.RequireNoError(t, s.process.Signal(syscall.SIGSTOP))
	// The other threads keep serving until the thread that receives the signal is scheduled.
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(s.process.Pid, &status, syscall.WUNTRACED, nil); err != nil || !status.Stopped() {
		t.Fatalf("wait for the S3 server to stop: status %#x, error %v", status, err)
	}
}

// Resume ends Pause.
func (s *Server) Resume(t testing.TB) { assert.RequireNoError(t, s.process.Signal(syscall.SIGCONT)) }
