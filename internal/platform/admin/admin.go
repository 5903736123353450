// Package admin serves a process's metrics, health checks and profiles to its
// own operator. The listener has no authentication.
package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/purlane/custody/internal/platform/serverlog"
	"github.com/purlane/custody/internal/platform/version"
)

const (
	readHeaderTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
)

// NewRegistry returns a registry with the Go runtime, process and build metrics.
// arithmetic is the name of the backend of the curve arithmetic.
func NewRegistry(arithmetic string) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "custody_build_info",
			Help:        "Always 1; the labels are the version of the binary and its curve arithmetic on this processor.",
			ConstLabels: prometheus.Labels{"version": version.Get(), "arithmetic": arithmetic},
		}, func() float64 { return 1 }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "custody_log_dropped_lines_total",
			Help: "Log lines that a server dropped because its standard error was blocked or failed.",
		}, func() float64 { return float64(serverlog.CountDroppedLines()) }),
	)
	return registry
}

// Serve serves /metrics, /healthz, /readyz and /debug/pprof/ on address until
// ctx ends, and then returns nil. With an empty address it only waits for ctx.
// /metrics also has the gauge custody_ready. /readyz shows the error of checkReady.
func Serve(ctx context.Context, address string, registry *prometheus.Registry, checkReady func() error) error {
	mux := newMux(registry, checkReady)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return serveHandler(ctx, address, mux)
}

// ServeWithoutProfiles is Serve without /debug/pprof/. A signer uses it, because
// goroutine dumps print function arguments, which can be parts of secrets.
func ServeWithoutProfiles(ctx context.Context, address string, registry *prometheus.Registry, isReady func() bool) error {
	return serveHandler(ctx, address, newMux(registry, func() error {
		if !isReady() {
			return errors.New("see the process's output for the cause")
		}
		return nil
	}))
}

func newMux(registry *prometheus.Registry, checkReady func() error) *http.ServeMux {
	readiness := prometheus.NewRegistry()
	readiness.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "custody_ready",
		Help: "1 if /readyz answers 200, otherwise 0.",
	}, func() float64 {
		if checkReady() == nil {
			return 1
		}
		return 0
	}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{registry, readiness}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

func serveHandler(ctx context.Context, address string, handler http.Handler) error {
	if address == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("admin_listen_address: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout}
	stop := context.AfterFunc(ctx, func() { server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve admin_listen_address %s: %w", address, err)
	}
	return nil
}
