package publiclog

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// slowPath is delayed by the countingProxy, so that concurrent misses overlap.
const slowPath = "/tile/0/001"

// countingProxy is between nginx and the party.
type countingProxy struct {
	*httputil.ReverseProxy
	mutex      sync.Mutex
	countByURI map[string]int
}

func (p *countingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	p.countByURI[request.RequestURI]++
	p.mutex.Unlock()
	if request.RequestURI == slowPath {
		time.Sleep(300 * time.Millisecond)
	}
	p.ReverseProxy.ServeHTTP(writer, request)
}

func (p *countingProxy) checkCount(t *testing.T, uri string, expected int) {
	t.Helper()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.countByURI[uri] != expected {
		t.Errorf("the party got %d requests for %s, expected %d", p.countByURI[uri], uri, expected)
	}
}

// startNginx runs the shipped configuration with other addresses and another
// cache directory, and returns its URL.
func startNginx(t *testing.T, upstreamAddress string) string {
	content, err := os.ReadFile(filepath.Join(cluster.GetRepositoryRoot(t), "deploy/nginx/custody-log.conf"))
	cluster.RequireNoError(t, err)
	directory, address := t.TempDir(), fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(t))
	for shipped, replacement := range map[string]string{
		"server 127.0.0.1:7411;": "server " + upstreamAddress + ";", "listen 8080;": "listen " + address + ";", "/var/lib/nginx": directory,
	} {
		if bytes.Count(content, []byte(shipped)) != 1 {
			t.Fatalf("the configuration does not contain %q exactly once", shipped)
		}
		content = bytes.Replace(content, []byte(shipped), []byte(replacement), 1)
	}
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		content = fmt.Appendf(content, "%s_temp_path %s/%[1]s;\n", module, directory)
	}
	content = fmt.Appendf(nil, "daemon off; master_process off; error_log stderr; pid %s/pid; events {} http { access_log off;\n%s}", directory, content)
	startDaemon(t, "tcp", address, "nginx", "-e", "stderr", "-c", writeTemporaryFile(t, "nginx.conf", content))
	return "http://" + address
}

func (l *testLog) testNginx(t *testing.T) {
	requirePrograms(t, "nginx")
	target, err := url.Parse(l.partyURL)
	cluster.RequireNoError(t, err)
	proxy := &countingProxy{ReverseProxy: httputil.NewSingleHostReverseProxy(target), countByURI: map[string]int{}}
	proxy.Transport = rawClient.Transport
	upstream := httptest.NewServer(proxy)
	t.Cleanup(upstream.Close)
	cacheURL := startNginx(t, upstream.Listener.Addr().String())
	// checkPath compares the responses of nginx and of the party.
	checkPath := func(t *testing.T, path string, expectedCode int) {
		cached, direct := fetchURL(t, cacheURL+path), fetchURL(t, l.partyURL+path)
		if cached.code != expectedCode || !bytes.Equal(cached.body, direct.body) || cached.header.Get("Cache-Control") != direct.header.Get("Cache-Control") {
			t.Errorf("%s: got status %d, header %v and body %.60q, expected %d, %v and %.60q", path, cached.code, cached.header, cached.body, expectedCode, direct.header, direct.body)
		}
	}

	t.Run("ImmutableResponsesAreCached", func(t *testing.T) {
		for _, path := range []string{"/tile/0/000", "/tile/0/000.p/7", "/entry/5", "/proof/inclusion/5/300", "/proof/consistency/5/300"} {
			for range 3 {
				checkPath(t, path, http.StatusOK)
			}
			proxy.checkCount(t, path, 1)
		}
	})
	t.Run("NoStoreIsHonoured", func(t *testing.T) {
		futureEntry := fmt.Sprintf("/entry/%d", l.GetCheckpoint(t, 1, 1).Size+20)
		checkPath(t, futureEntry, http.StatusNotFound)
		fetchURL(t, cacheURL+"/checkpoint")
		expected := l.extendLog(t, 21)
		checkPath(t, futureEntry, http.StatusOK)
		checkpoint, err := l.policy.VerifyCheckpoint(fetchURL(t, cacheURL+"/checkpoint").body)
		cluster.RequireNoError(t, err)
		if checkpoint.Size < expected.Size {
			t.Errorf("the checkpoint has size %d, expected at least %d", checkpoint.Size, expected.Size)
		}
	})
	t.Run("QueryIsHonoured", func(t *testing.T) {
		for _, path := range []string{"/keys?offset=0&limit=2", "/keys?offset=2&limit=2", "/entry/6?a", "/entry/6?b"} {
			checkPath(t, path, http.StatusOK)
			proxy.checkCount(t, path, 1)
		}
	})
	t.Run("RequestIDIsNotNormalized", func(t *testing.T) {
		request := cluster.NewRequest(0)
		request.RequestID = "a//b/../c d?e"
		l.GetCheckpoint(t, 1, l.Sign(t, request).Proof.Index+1)
		if result := fetchURL(t, cacheURL+"/lookup/request/"+url.PathEscape(request.RequestID)); result.code != http.StatusOK {
			t.Errorf("got status %d and body %q, expected 200", result.code, result.body)
		}
	})
	t.Run("BundleHasTwoVariants", func(t *testing.T) {
		const path = "/tile/entries/001"
		expected := fetchURL(t, l.partyURL+path).body
		for accepted, expectedEncoding := range map[string]string{
			"gzip": "gzip", "deflate, GZIP, br": "gzip", "br;q=1.0, gzip;q=0.5": "gzip", "": "", "br": "", "gzip;q=0": "", "gzip; q=0.0, br": "",
		} {
			result := sendRequest(t, http.MethodGet, cacheURL+path, http.Header{"Accept-Encoding": {accepted}}, nil)
			if result.header.Get("Content-Encoding") != expectedEncoding || result.header.Get("Vary") != "Accept-Encoding" {
				t.Fatalf("Accept-Encoding %q got header %v, expected Content-Encoding %q and Vary", accepted, result.header, expectedEncoding)
			}
			if expectedEncoding == "gzip" {
				reader, err := gzip.NewReader(bytes.NewReader(result.body))
				cluster.RequireNoError(t, err)
				result.body, err = io.ReadAll(reader)
				cluster.RequireNoError(t, err)
			}
			if !bytes.Equal(result.body, expected) {
				t.Errorf("Accept-Encoding %q got another bundle than the party serves", accepted)
			}
		}
		proxy.checkCount(t, path, 2)
	})
	t.Run("ConcurrentMissesAreCoalesced", func(t *testing.T) {
		var requests sync.WaitGroup
		for range 50 {
			requests.Go(func() { checkPath(t, slowPath, http.StatusOK) })
		}
		requests.Wait()
		proxy.checkCount(t, slowPath, 1)
	})
	t.Run("AuditPassesThroughCache", func(t *testing.T) {
		text := string(l.Policy)
		for _, witness := range l.policy.Witnesses {
			text = strings.ReplaceAll(text, witness.URL+"\n", cacheURL+"\n")
		}
		policy, err := receipt.ParsePolicy([]byte(text))
		cluster.RequireNoError(t, err)
		for range 2 {
			_, err := audit.Run(t.Context(), policy, audit.Options{})
			cluster.RequireNoError(t, err)
		}
		proxy.checkCount(t, "/tile/entries/000", 1)
	})
}
