package logserver

import "net/http"

// serveProposalList answers /proposals/<size>.
func (v *view) serveProposalList(_ *http.Request, argument string) (response, error) {
	size, err := parseNumber("size", argument)
	if err != nil {
		return response{}, err
	}
	if _, publishedSize := v.source.GetPublished(); size > publishedSize {
		return response{}, newStatusError(http.StatusNotFound, "size is %d, but the published log has %d entries", size, publishedSize)
	}
	return newJSONResponse(v.source.SignProposalList(size))
}
