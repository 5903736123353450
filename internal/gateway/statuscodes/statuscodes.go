// Package statuscodes has the HTTP status of each error code, for the gateway and for its Go client.
package statuscodes

import (
	"net/http"

	"github.com/purlane/custody/client"
)

// CodeMethodNotAllowed exists only in the HTTP API.
const CodeMethodNotAllowed client.Code = "method_not_allowed"

var statusByCode = map[client.Code]int{
	client.CodeInvalidRequest:    http.StatusBadRequest,
	client.CodeUnauthenticated:   http.StatusUnauthorized,
	client.CodeForbidden:         http.StatusForbidden,
	client.CodeUnknownKey:        http.StatusNotFound,
	client.CodeNotFound:          http.StatusNotFound,
	CodeMethodNotAllowed:         http.StatusMethodNotAllowed,
	client.CodeRequestIDConflict: http.StatusConflict,
	client.CodeArchived:          http.StatusConflict,
	client.CodeUnknownRoute:      http.StatusNotFound,
	client.CodeRequestTimeout:    http.StatusRequestTimeout,
	client.CodeCancelled:         http.StatusGone,
	client.CodeLimitExceeded:     http.StatusForbidden,
	client.CodeApprovalRequired:  http.StatusForbidden,
	client.CodeTooLarge:          http.StatusRequestEntityTooLarge,
	client.CodeOverloaded:        http.StatusTooManyRequests,
	client.CodeUnavailable:       http.StatusServiceUnavailable,
}

// GetStatus returns 0 for a code that the gateway does not use.
func GetStatus(code client.Code) int { return statusByCode[code] }
