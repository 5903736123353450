package logserver

import (
	"net/http"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// serveAbsence answers /absence/<size>/<ID>. The index covers every published entry, and a
// lookup fails while any part of it is missing.
func (v *view) serveAbsence(_ *http.Request, argument string) (response, error) {
	sizeText, id, _ := strings.Cut(argument, "/")
	size, err := v.parsePublishedSize(sizeText)
	if err != nil {
		return response{}, err
	}
	if err := protocol.ValidateRequestID(id); err != nil {
		return response{}, newStatusError(http.StatusBadRequest, "%v", err)
	}
	index, found, err := v.reader.FindRequest([]byte(id))
	if err != nil {
		return response{}, err
	}
	if found {
		return response{}, newStatusError(http.StatusConflict, "request_id %q belongs to entry %d", id, index)
	}
	return newJSONResponse(v.source.SignAbsence(size, id))
}
