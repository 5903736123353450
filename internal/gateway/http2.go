package gateway

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/admission"
)

var errBacklog = client.Errorf(client.CodeOverloaded, "calls arrive faster than the gateway can serve them; this call sent nothing")

// deductWait shortens the timeout of a request that has waited for more than
// admission.OverloadWait, so that it is still answered within 10 s.
func deductWait(request *http.Request, waited time.Duration) (*http.Request, context.CancelFunc) {
	if waited <= admission.OverloadWait {
		return request, func() {}
	}
	ctx, cancel := context.WithTimeout(request.Context(), client.CallTimeout+admission.OverloadWait-waited)
	return request.WithContext(ctx), cancel
}

func serveTLS(server *http.Server, listener net.Listener) error {
	return server.ServeTLS(bufferedListener{listener}, "", "")
}

var refusalHeader, refusalBody = func() (http.Header, []byte) {
	header := http.Header{}
	setCommonHeaders(header)
	_, body := encodeProblem(header, errBacklog)
	return header, body
}()

// admitStream runs before all other work on an HTTP/2 call, so that a refusal costs as little as the server allows.
func (h *Handler) admitStream(w http.ResponseWriter, r *http.Request, limiter *admission.Limiter) (waited time.Duration, isAdmitted bool) {
	waited, isAdmitted = limiter.WaitNewestFirst(r.Context())
	if !isAdmitted && r.Context().Err() == nil {
		h.shedCalls.WithLabelValues(string(client.CodeOverloaded)).Inc()
		for name, values := range refusalHeader {
			w.Header()[name] = values
		}
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = w.Write(refusalBody)
	}
	return waited, isAdmitted
}
