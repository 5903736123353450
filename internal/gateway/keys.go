package gateway

import (
	"encoding/json"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
)

// decodeKeyIDs reads the body of POST /v1/keys. It returns one result for each element, and one
// ID for each result without an error.
func decodeKeyIDs(body io.Reader) (keyIDs []string, results []client.KeyResult, err error) {
	err = decodeList(body, "key_ids", true, nil, func(decoder *jsontext.Decoder) error {
		keyID, problem, err := readID(decoder, "key_id")
		if err != nil {
			return err
		}
		if problem == nil {
			keyIDs = append(keyIDs, keyID)
		}
		results = append(results, client.KeyResult{Err: problem})
		return nil
	})
	return keyIDs, results, err
}

func (h *Handler) serveKeys(c *call) error {
	keyIDs, results, err := decodeKeyIDs(c)
	if err := c.admitCall(len(results), err); err != nil {
		return err
	}
	var created []client.KeyResult
	if len(keyIDs) > 0 {
		if created, err = c.signer.CreateKeys(c.request.Context(), keyIDs); err != nil {
			return err
		}
	}
	streamResults(c.startResponse(), len(results), func(output []byte, position int) []byte {
		result := results[position]
		if result.Err == nil {
			result, created = created[0], created[1:]
		}
		if result.Err == nil {
			return append(result.Key.AppendJSON(append(output, `{"key":`...)), '}')
		}
		encoded, _ := json.Marshal(result) // Two strings always encode.
		return append(output, encoded...)
	})
	return nil
}
