package logtest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// NewStatusHandler answers every request with an HTML page and the given status.
func NewStatusHandler(statusCode int) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/html")
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, "<html><body><h1>Scheduled maintenance</h1></body></html>\n")
	})
}

// NewHangingHandler answers no request.
func NewHangingHandler() http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
}

// NewClosingHandler closes the connection of every request.
func NewClosingHandler() http.Handler {
	return http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
}

// DelayCheckpoint makes handler answer each request for /checkpoint after delay.
func DelayCheckpoint(handler http.Handler, delay time.Duration) http.Handler {
	return RoutePrefix("/checkpoint", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if wait.SleepFor(request.Context(), delay) == nil {
			handler.ServeHTTP(writer, request)
		}
	}), handler)
}

// RoutePrefix sends the paths that start with prefix to matched, and all others
// to fallback.
func RoutePrefix(prefix string, matched, fallback http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, prefix) {
			matched.ServeHTTP(writer, request)
		} else {
			fallback.ServeHTTP(writer, request)
		}
	})
}

// RewriteBodies passes the uncompressed responses of handler for the paths that
// start with prefix through rewrite.
func RewriteBodies(handler http.Handler, prefix string, rewrite func(body []byte) []byte) http.Handler {
	return RoutePrefix(prefix, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Accept-Encoding")
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(rewrite(recorder.Body.Bytes()))
	}), handler)
}

// FlipLastBit is a rewrite function for RewriteBodies.
func FlipLastBit(body []byte) []byte {
	body[len(body)-1] ^= 1
	return body
}

// ReplaceInURL passes each request to handler, with oldText replaced in its path and query.
func ReplaceInURL(handler http.Handler, oldText, newText string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, oldText, newText, 1)
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, oldText, newText, 1)
		handler.ServeHTTP(writer, request)
	})
}
