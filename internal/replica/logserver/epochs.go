package logserver

import (
	"encoding/json"
	"net/http"

	"github.com/purlane/custody/internal/tlog/epochs"
)

// serveEpochProof answers /epochs/<epoch>.
func (s *Server) serveEpochProof(_ *http.Request, argument string) (response, error) {
	epoch, err := parseNumber("epoch", argument)
	if err != nil {
		return response{}, err
	}
	proof := epochs.MarshalProof(s.genesis, epoch)
	if proof == nil {
		return response{}, newStatusError(http.StatusNotFound, "epoch %d has no proof; the current epoch is %d", epoch, s.genesis.Epoch)
	}
	return newJSONResponse(json.RawMessage(proof))
}
