package gateway

import (
	"net"
	"net/http"
	"sync/atomic"
)

// Percentages of the connection limit. At the limit itself a caller waits in the
// accept queue, where it cannot be refused.
const (
	// callLimitPercent may be occupied by calls in progress.
	callLimitPercent = 90
	// keepAlivePercent may stay open after a call.
	keepAlivePercent = 95
)

// connectionGuard ends keep-alive near the connection limit, so that new callers
// are still accepted and answered.
type connectionGuard struct {
	next      http.Handler
	limit     int64
	openCount atomic.Int64
}

func (g *connectionGuard) observeState(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		g.openCount.Add(1)
	case http.StateClosed, http.StateHijacked:
		g.openCount.Add(-1)
	default:
	}
}

func (g *connectionGuard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 && g.openCount.Load()*100 > g.limit*keepAlivePercent {
		w.Header().Set("Connection", "close")
	}
	g.next.ServeHTTP(w, r)
}
