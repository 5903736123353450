package gateway

import (
	"encoding/json"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
)

// decodeKeyIDs reads the body of POST /v1/keys. It returns one result for each element, and one
// ID for each result without an error. It leaves the rules of an ID to the SDK.
func decodeKeyIDs(body io.Reader) (keyIDs []string, results []client.KeyResult, err error) {
	err = decodeList(body, "key_ids", true, nil, func(decoder *jsontext.Decoder) error {
		value, err := decoder.ReadValue()
		var problem *client.Error
		switch {
		case err != nil:
			return err
		case value.Kind() != '"':
			problem = client.Errorf(client.CodeInvalidRequest, "key_id must be a string")
		case len(value) > maxStringSize:
			problem = client.Errorf(client.CodeInvalidRequest, "key_id has %d bytes of JSON, which exceeds its limit", len(value))
		default:
			keyIDs = append(keyIDs, string(unquoteString(value)))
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
