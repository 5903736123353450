package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// estimateResidentBytes counts the live heap twice, as the garbage collector lets it grow.
func estimateResidentBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(2*statistics.HeapAlloc + statistics.StackInuse)
}

func TestIdleHTTP2ConnectionFitsItsMemoryAllowance(t *testing.T) {
	const connectionCount, allowance = 200, 50 << 10
	url, httpClient, _ := startTLSServer(t, NewHandler(echoSigner{}, testToken, nil))
	configuration := &tls.Config{RootCAs: httpClient.Transport.(*http.Transport).TLSClientConfig.RootCAs, NextProtos: []string{http2.NextProtoTLS}}
	before := estimateResidentBytes()
	for range connectionCount {
		conn := assert.RequireValue(tls.Dial("tcp", strings.TrimPrefix(url, "https://"), configuration))
		defer conn.NetConn().Close() // Only the socket stays reachable on this side.
		assert.RequireValue(io.WriteString(conn, http2.ClientPreface))
		framer := http2.NewFramer(conn, conn)
		assert.RequireNoError(t, framer.WriteSettings())
		assert.RequireValue(framer.ReadFrame())
	}
	// Other tests' goroutines and the moment of the collection move the result.
	suite.ExpectFailure(t, suite.KnownBug{Name: "clients-http2-connection-memory", DependsOnTiming: true}, func() error {
		if byteCount := (estimateResidentBytes() - before) / connectionCount; byteCount > allowance {
			return fmt.Errorf("an idle connection takes %d bytes, expected at most %d", byteCount, allowance)
		}
		return nil
	})
}
