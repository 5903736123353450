package logserver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
)

const (
	contentTypeText   = "text/plain; charset=utf-8"
	contentTypeBinary = "application/octet-stream"
	contentTypeJSON   = "application/json"
)

type response struct {
	body        []byte
	contentType string
	// isImmutable allows caching for ever. Every other response is no-store.
	isImmutable bool
	// isNegotiated is true if the body depends on Accept-Encoding.
	isNegotiated bool
	isGzipped    bool
	// securityPolicy is the Content-Security-Policy, if any.
	securityPolicy string
}

func newJSONResponse[T any](value T) (response, error) {
	body, err := json.Marshal(value)
	return response{body: append(body, '\n'), contentType: contentTypeJSON}, err
}

func (r *response) writeHeader(writer http.ResponseWriter, code int) {
	header := writer.Header()
	header.Set("Content-Type", r.contentType)
	header.Set("Content-Length", strconv.Itoa(len(r.body)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Access-Control-Allow-Origin", "*")
	if r.isImmutable {
		header.Set("Cache-Control", "public, max-age=31536000, immutable")
	} else {
		header.Set("Cache-Control", "no-store")
	}
	if r.isNegotiated {
		header.Set("Vary", "Accept-Encoding")
	}
	if r.isGzipped {
		header.Set("Content-Encoding", "gzip")
	}
	if r.securityPolicy != "" {
		header.Set("Content-Security-Policy", r.securityPolicy)
	}
	switch code {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", retryAfterSeconds)
	case http.StatusMethodNotAllowed:
		header.Set("Allow", "GET, HEAD")
	}
	writer.WriteHeader(code)
}

// statusError is an error whose message is meant for the client.
type statusError struct {
	code    int
	message string
}

var (
	errOverloaded  = &statusError{code: http.StatusTooManyRequests, message: "too many requests; retry later or try another party"}
	errUnavailable = &statusError{code: http.StatusServiceUnavailable, message: "this party cannot read that part of the log now; retry later or try another party"}
	errNotReady    = &statusError{code: http.StatusServiceUnavailable, message: "this party is not ready; retry later or try another party"}
)

func newStatusError(code int, format string, arguments ...any) error {
	return &statusError{code: code, message: fmt.Sprintf(format, arguments...)}
}

func (e *statusError) Error() string { return e.message }

// parseNumber accepts only the canonical decimal form, so that each resource
// has one URL and one cache entry.
func parseNumber(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || len(text) > 1 && text[0] == '0' {
		return 0, newStatusError(http.StatusBadRequest, "%s is %.32q, expected a decimal number below 2^64 with no leading zero", name, text)
	}
	return value, nil
}
