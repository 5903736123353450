package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
)

// The fields of a request, in the order in which a missing one is reported.
const (
	fieldRequestID = iota
	fieldKeyID
	fieldMessage

	// cancelFieldCount counts the leading fields, which a cancellation requires.
	cancelFieldCount = fieldMessage
)

// maxStringSize exceeds the largest message with every base64 character escaped.
// A longer string is not copied.
const maxStringSize = 256 << 10

var (
	fieldNames   = [...]string{"request_id", "key_id", "message"}
	strictBase64 = base64.StdEncoding.Strict()
)

// maxPooledInput bounds the buffer of a decoder that is used again.
const maxPooledInput = 32 << 10

// decoders keeps buffers that take a single request in one read. Each read of an
// HTTP/2 body is a message to the connection's goroutine.
var decoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// acquireDecoder leaves duplicate names and invalid UTF-8 to the checks of each
// request, so that they fail one request and not its whole batch.
func acquireDecoder(body io.Reader) *jsontext.Decoder {
	decoder := decoders.Get().(*jsontext.Decoder)
	decoder.Reset(body, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return decoder
}

func releaseDecoder(decoder *jsontext.Decoder) {
	if decoder.InputOffset()+int64(len(decoder.UnreadBuffer())) <= maxPooledInput {
		decoders.Put(decoder)
	}
}

// decodeRequest reads the body of POST /v1/sign or POST /v1/cancel.
func decodeRequest(body io.Reader, requiredCount int) (messageRequest, error) {
	decoder := acquireDecoder(body)
	defer releaseDecoder(decoder)
	request, problem, err := readRequest(decoder, requiredCount)
	if err != nil {
		return request, err
	}
	if problem != nil {
		return request, problem
	}
	return request, expectEnd(decoder)
}

// decodeBatch reads the body of POST /v1/sign-batch. It returns one result for
// each element, and one request for each result without an error.
func decodeBatch(body io.Reader) (requests []messageRequest, results []client.Result, err error) {
	var approvals []*client.Approval
	err = decodeList(body, "requests", false, &approvals, func(decoder *jsontext.Decoder) error {
		request, problem, err := readRequest(decoder, len(fieldNames))
		results = append(results, client.Result{Err: problem})
		if problem == nil {
			requests = append(requests, request)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	shareApprovals(approvals, len(requests), func(position int) *client.Request { return &requests[position].Request })
	return requests, results, nil
}

// decodeList reads an object whose member listName is an array, and calls readElement to consume
// each element. It appends the member approvals to approvals, unless that is nil. It ignores the other members, unless isStrict is set.
func decodeList(body io.Reader, listName string, isStrict bool, approvals *[]*client.Approval, readElement func(*jsontext.Decoder) error) error {
	decoder := acquireDecoder(body)
	defer releaseDecoder(decoder)
	if err := expectToken(decoder, '{', "body must be a JSON object"); err != nil {
		return err
	}
	hasList, hasApprovals, elementCount := false, false, new(int)
	if c, isCall := body.(*call); isCall {
		elementCount = &c.decodedCount
	}
	for decoder.PeekKind() != '}' {
		name, err := readName(decoder)
		switch {
		case err != nil:
		case string(name) == approvalsName && hasApprovals:
			err = client.Errorf(client.CodeInvalidRequest, "%s occurs more than once", approvalsName)
		case string(name) == approvalsName && approvals != nil:
			hasApprovals = true
			var problem *client.Error
			if problem, err = readApprovals(decoder, approvals); problem != nil {
				return problem
			}
		case string(name) != listName && isStrict:
			err = client.Errorf(client.CodeInvalidRequest, "field %.64q is unknown, expected only %s", string(name), listName)
		case string(name) != listName:
			err = decoder.SkipValue()
		case hasList:
			err = client.Errorf(client.CodeInvalidRequest, "%s occurs more than once", listName)
		default:
			hasList = true
			err = readElements(decoder, listName, elementCount, readElement)
		}
		if err != nil {
			return err
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	if *elementCount == 0 {
		return client.Errorf(client.CodeInvalidRequest, "%s is missing or empty, expected 1 to %d elements", listName, client.MaxBatchSize)
	}
	return expectEnd(decoder)
}

// readID reads an element of a list of IDs. A problem concerns only that element. It leaves the rules of an ID to the SDK.
func readID(decoder *jsontext.Decoder, name string) (id string, problem *client.Error, err error) {
	value, err := decoder.ReadValue()
	switch {
	case err != nil:
		return "", nil, err
	case value.Kind() != '"':
		return "", client.Errorf(client.CodeInvalidRequest, "%s must be a string", name), nil
	case len(value) > maxStringSize:
		return "", client.Errorf(client.CodeInvalidRequest, "%s has %d bytes of JSON, which exceeds its limit", name, len(value)), nil
	}
	return string(unquoteString(value)), nil, nil
}

// readElements increments count after each element.
func readElements(decoder *jsontext.Decoder, listName string, count *int, readElement func(*jsontext.Decoder) error) error {
	if err := expectToken(decoder, '[', listName+" must be an array"); err != nil {
		return err
	}
	for ; decoder.PeekKind() != ']'; *count++ {
		if err := readElement(decoder); err != nil {
			return err
		}
		if *count == client.MaxBatchSize {
			return client.Errorf(client.CodeTooLarge, "%s has more than %d elements", listName, client.MaxBatchSize)
		}
	}
	_, err := decoder.ReadToken()
	return err
}

// readRequest consumes one value. problem concerns only that value, and err the
// whole body. It ignores unknown fields, and leaves the limits to the SDK.
func readRequest(decoder *jsontext.Decoder, requiredCount int) (request messageRequest, problem *client.Error, err error) {
	reject := func(format string, operands ...any) {
		if problem == nil {
			problem = client.Errorf(client.CodeInvalidRequest, format, operands...)
		}
	}
	if decoder.PeekKind() != '{' {
		reject("a request must be a JSON object")
		return request, problem, decoder.SkipValue()
	}
	if _, err := decoder.ReadToken(); err != nil {
		return request, nil, err
	}
	var isPresent [len(fieldNames)]bool
	var acceptedValues []string
	hasApprovals := false
	for decoder.PeekKind() != '}' {
		name, err := readName(decoder)
		if err != nil {
			return request, nil, err
		}
		if string(name) == acceptValuesName && requiredCount > cancelFieldCount {
			value, err := decoder.ReadValue()
			if err != nil {
				return request, nil, err
			}
			if err := parseAcceptedValues(value, &acceptedValues); err != nil {
				reject("%v", err)
			}
			continue
		}
		if string(name) == approvalsName && requiredCount > cancelFieldCount {
			if hasApprovals {
				reject("%s occurs more than once", approvalsName)
			}
			hasApprovals = true
			invalid, err := readApprovals(decoder, &request.Approvals)
			if err != nil {
				return request, nil, err
			}
			problem = cmp.Or(problem, invalid)
			continue
		}
		field, isKnown := findField(name)
		if !isKnown || decoder.PeekKind() != '"' {
			if isKnown {
				reject("%s must be a string", fieldNames[field])
			}
			if err := decoder.SkipValue(); err != nil {
				return request, nil, err
			}
			continue
		}
		if isPresent[field] {
			reject("%s occurs more than once", fieldNames[field])
		}
		isPresent[field] = true
		quoted, err := decoder.ReadValue()
		if err != nil {
			return request, nil, err
		}
		if len(quoted) > maxStringSize {
			if field == fieldMessage && problem == nil {
				problem = client.Errorf(client.CodeTooLarge, "message has %d bytes of JSON, expected the base64 of 1 to %d bytes", len(quoted), client.MaxMessageSize)
			}
			reject("%s has %d bytes of JSON, which exceeds its limit", fieldNames[field], len(quoted))
			continue
		}
		switch value := unquoteString(quoted); field {
		case fieldRequestID:
			request.RequestID = string(value)
		case fieldKeyID:
			request.KeyID = string(value)
		case fieldMessage:
			if request.Message, err = strictBase64.AppendDecode(nil, value); err != nil {
				reject("message must be standard base64 with padding: %v", err)
			} else if strictBase64.EncodedLen(len(request.Message)) != len(value) { // The decoder skips CR and LF.
				reject("message must be standard base64 without line breaks")
			}
		}
	}
	request.Approvals = narrowApprovals(request.Approvals, request.Message)
	for field, name := range fieldNames[:requiredCount] {
		if !isPresent[field] {
			reject("%s is missing", name)
		}
	}
	// The SDK would take an empty message for an absent one, and compare nothing.
	if requiredCount <= fieldMessage && isPresent[fieldMessage] && len(request.Message) == 0 {
		reject("message is empty, expected 1 to %d bytes or no such field", client.MaxMessageSize)
	}
	if problem == nil && requiredCount > cancelFieldCount {
		request.objection = findIDObjection(&request.Request, acceptedValues)
	}
	_, err = decoder.ReadToken()
	return request, problem, err
}

func findField(name []byte) (field int, found bool) {
	for field, known := range fieldNames {
		if string(name) == known {
			return field, true
		}
	}
	return 0, false
}

// readName returns the next object name, or nil for one above maxStringSize. The
// name is valid until the next use of decoder.
func readName(decoder *jsontext.Decoder) ([]byte, error) {
	quoted, err := decoder.ReadValue()
	if err != nil {
		return nil, err
	}
	if len(quoted) > maxStringSize {
		return nil, nil
	}
	return unquoteString(quoted), nil
}

// unquoteString may return a part of quoted.
func unquoteString(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	// The only possible error is invalid UTF-8. It becomes U+FFFD, which no field accepts.
	content, _ := jsontext.AppendUnquote(nil, quoted)
	return content
}

func expectToken(decoder *jsontext.Decoder, expected jsontext.Kind, rule string) error {
	token, err := decoder.ReadToken()
	if err == nil && token.Kind() != expected {
		return client.Errorf(client.CodeInvalidRequest, "%s", rule)
	}
	return err
}

func expectEnd(decoder *jsontext.Decoder) error {
	_, err := decoder.ReadToken()
	if err == nil {
		return client.Errorf(client.CodeInvalidRequest, "body has more than one JSON value")
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
