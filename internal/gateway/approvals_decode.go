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

var errTooManyApprovals = client.Errorf(client.CodeInvalidRequest, "%s has more than %d elements", approvalsName, client.MaxApprovals)
