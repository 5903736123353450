package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/admission"
)

var errBacklog = client.Errorf(client.CodeOverloaded, "calls arrive faster than the gateway can serve them; this call sent nothing")

// admissionKey is the context key of the *admission.Conn of an HTTP/2 request.
type admissionKey struct{}

// findAdmission returns nil for an HTTP/1.1 request.
func findAdmission(request *http.Request) *admission.Conn {
	conn, _ := request.Context().Value(admissionKey{}).(*admission.Conn)
	return conn
}

// deductWait shortens the timeout of a request that has waited for more than
// admission.OverloadWait, so that it is still answered within 10 s.
func deductWait(request *http.Request, waited time.Duration) (*http.Request, context.CancelFunc) {
	if waited <= admission.OverloadWait {
		return request, func() {}
	}
	ctx, cancel := context.WithTimeout(request.Context(), client.CallTimeout+admission.OverloadWait-waited)
	return request.WithContext(ctx), cancel
}

// serveTLS serves HTTP/1.1, and HTTP/2 behind an admission.Conn.
//
// It must not call http2.ConfigureServer. Since Go 1.27 that makes net/http serve "h2"
// itself, without consulting TLSNextProto, and so without the admission.Conn.
//
//nolint:staticcheck // The pinned toolchain's net/http can neither select a write scheduler nor serve a wrapped connection.
func serveTLS(server *http.Server, listener net.Listener, shedCalls *prometheus.CounterVec, limiter *admission.Limiter, connections *connectionTable) error {
	// For each frame, the default scheduler visits every open stream. This one visits those with output.
	// Go 1.27 ignores it, unless the build has the tag http2legacy.
	http2Server := &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}
	baseConfig := &http.Server{
		HTTP2: server.HTTP2, MaxHeaderBytes: server.MaxHeaderBytes, ErrorLog: server.ErrorLog,
		ReadHeaderTimeout: server.ReadHeaderTimeout, ReadTimeout: server.ReadTimeout, WriteTimeout: server.WriteTimeout, IdleTimeout: server.IdleTimeout,
	}
	http2Server.IdleTimeout = server.IdleTimeout
	options := admission.Options{
		Limiter:       limiter,
		Refusal:       buildRefusal(),
		MaxHeaderSize: maxHeaderSize,
		Refused:       shedCalls.WithLabelValues(string(client.CodeOverloaded)),
		Abandoned:     shedCalls.WithLabelValues(codeAbandoned),
	}
	serving, startShutdown := context.WithCancel(context.Background())
	server.RegisterOnShutdown(startShutdown)
	serveHTTP2 := func(_ *http.Server, secured *tls.Conn, handler http.Handler) {
		secured.NetConn().(*bufferedConn).isEnabled = true
		// This method is how net/http passes the result of ConnContext to an HTTP/2 server.
		ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
		options := options
		if accepted, isTracked := ctx.Value(connectionKey{}).(*connection); isTracked {
			accepted.chargeBytes(http2ConnectionSize - tlsConnectionSize)
			options.OnGrowth = accepted.chargeBytes
		}
		conn := admission.NewConn(secured, options)
		defer conn.CloseAndWait()
		defer context.AfterFunc(serving, conn.StartShutdown)()
		ctx = connections.addConnection(context.WithValue(ctx, admissionKey{}, conn), secured)
		defer connections.observeState(secured, http.StateClosed)
		http2Server.ServeConn(securedConn{conn, secured}, &http2.ServeConnOpts{Context: ctx, Handler: handler, BaseConfig: baseConfig})
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){http2.NextProtoTLS: serveHTTP2}
	return server.ServeTLS(bufferedListener{listener}, "", "")
}

func buildRefusal() *admission.Refusal {
	header := http.Header{}
	setCommonHeaders(header)
	status, body := encodeProblem(header, errBacklog)
	return admission.NewRefusal(status, header, body)
}

// securedConn lets the HTTP/2 server check the TLS version and the cipher suite.
type securedConn struct {
	net.Conn
	secured *tls.Conn
}

func (c securedConn) ConnectionState() tls.ConnectionState { return c.secured.ConnectionState() }
