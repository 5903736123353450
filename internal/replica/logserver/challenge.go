package logserver

import (
	"encoding/hex"
	"net/http"

	"github.com/purlane/custody/internal/tlog/cosign"
)

// serveSizeStatement answers /size/<challenge>.
func (v *view) serveSizeStatement(_ *http.Request, argument string) (response, error) {
	challenge, err := hex.DecodeString(argument)
	if err != nil || len(challenge) != len(cosign.Challenge{}) {
		return response{}, newStatusError(http.StatusBadRequest, "challenge is %.80q, expected %d bytes in hexadecimal", argument, len(cosign.Challenge{}))
	}
	return newJSONResponse(v.source.SignSizeStatement(cosign.Challenge(challenge)))
}
