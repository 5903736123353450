package logserver

import "net/http"

// serveProposalList answers /proposals/<size>. The summary has a query instead of its own route, because
// an earlier version then answers with the list, and not with the 404 of a size that is not published yet.
func (v *view) serveProposalList(request *http.Request, argument string) (response, error) {
	size, err := parseNumber("size", argument)
	if err != nil {
		return response{}, err
	}
	if _, publishedSize := v.source.GetPublished(); size > publishedSize {
		return response{}, newStatusError(http.StatusNotFound, "size is %d, but the published log has %d entries", size, publishedSize)
	}
	if request.URL.Query().Get("view") == "summary" {
		return newJSONResponse(v.source.SignSummary(size))
	}
	return newJSONResponse(v.source.SignProposalList(size))
}
