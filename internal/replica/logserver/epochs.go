package logserver

import (
	"encoding/json"
	"net/http"

	"github.com/purlane/custody/internal/tlog/epochs"
)

// serveEpochProof answers /epochs/<epoch>.
func (v *view) serveEpochProof(_ *http.Request, argument string) (response, error) {
	epoch, err := parseNumber("epoch", argument)
	if err != nil {
		return response{}, err
	}
	proof := epochs.MarshalProof(v.membership, epoch)
	if proof == nil {
		return response{}, newStatusError(http.StatusNotFound, "epoch %d has no proof; the current epoch is %d", epoch, v.membership.Epoch)
	}
	return newJSONResponse(json.RawMessage(proof))
}
