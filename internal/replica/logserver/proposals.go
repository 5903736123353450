package logserver

import "net/http"

type proposalList struct {
	Indexes []uint64 `json:"indexes"`
}

// serveProposalList answers /proposals/<size> with the indexes of the approvals
// entries in the tree of that size.
func (s *Server) serveProposalList(_ *http.Request, argument string) (response, error) {
	size, err := parseNumber("size", argument)
	if err != nil {
		return response{}, err
	}
	if _, publishedSize := s.source.GetPublished(); size > publishedSize {
		return response{}, newStatusError(http.StatusNotFound, "size is %d, but the published log has %d entries", size, publishedSize)
	}
	return newJSONResponse(proposalList{append([]uint64{}, s.source.ListProposalIndexes(size)...)})
}
