package gateway

import (
	"cmp"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/purlane/custody/client"
)

const approvalsName = "approvals"

// readApprovals consumes the value of a member approvals, and appends its elements to approvals. problem concerns only
// that value, and err the whole body. The parties check signatures and expiries, and only for the payouts that need them.
func readApprovals(decoder *jsontext.Decoder, approvals *[]*client.Approval) (problem *client.Error, err error) {
	if kind := decoder.PeekKind(); kind != '[' {
		if kind != 'n' {
			problem = client.Errorf(client.CodeInvalidRequest, "%s must be an array of the JSON objects in approval files", approvalsName)
		}
		return problem, decoder.SkipValue()
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, err
	}
	for decoder.PeekKind() != ']' {
		value, err := decoder.ReadValue()
		if err != nil {
			return nil, err
		}
		if problem != nil || len(*approvals) == client.MaxApprovals {
			problem = cmp.Or(problem, errTooManyApprovals)
		} else if parsed, err := client.ParseApproval(value); err != nil {
			problem = client.Errorf(client.CodeInvalidRequest, "%s[%d]: %.300v", approvalsName, len(*approvals), err)
		} else {
			*approvals = append(*approvals, parsed)
		}
	}
	_, err = decoder.ReadToken()
	return problem, err
}

// narrowApprovals returns the parts of approvals that cover messages. The SDK can retain a request after its
// call has released its memory, and counts only the message, so a request must not refer to a whole approval file.
func narrowApprovals(approvals []*client.Approval, messages ...[]byte) (narrowed []*client.Approval) {
	for _, candidate := range approvals {
		if candidate.GetTree().CountKnownLeaves() > len(messages) {
			candidate = candidate.NarrowTo(messages)
		}
		if candidate != nil {
			narrowed = append(narrowed, candidate)
		}
	}
	return narrowed
}

// shareApprovals adds the approvals of a whole body to each of its requests.
func shareApprovals(approvals []*client.Approval, requestCount int, getRequest func(position int) *client.Request) {
	if len(approvals) == 0 {
		return
	}
	messages := make([][]byte, requestCount)
	for position := range messages {
		messages[position] = getRequest(position).Message
	}
	approvals = narrowApprovals(approvals, messages...)
	for position := range requestCount {
		if request := getRequest(position); request.Approvals == nil {
			request.Approvals = approvals
		} else {
			request.Approvals = append(request.Approvals, approvals...)
		}
	}
}

var errTooManyApprovals = client.Errorf(client.CodeInvalidRequest, "%s has more than %d elements", approvalsName, client.MaxApprovals)
