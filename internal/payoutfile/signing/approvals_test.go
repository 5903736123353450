package signing

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestApprovalRequestRefusesWhatSigningRefuses(t *testing.T) {
	const logged = "first,k,1,EUR,Ann,,\n"
	columns := addColumns("replaces")
	for name, c := range map[string]struct {
		rows, acceptedValue, expectedText string
		lookupCode                        client.Code
	}{
		"new, logged and replacing rows": {rows: logged + "a,k,1,EUR,Bob,,\nb,k,1,EUR,Ann,,first\n"},
		"token without lookups":          {rows: "a,k,1,EUR,Bob,,\n", lookupCode: client.CodeForbidden},
		"accepted other payee":           {rows: "a,k,1,EUR,Bob,,first\n", acceptedValue: "first"},
		"other payee":                    {rows: logged + "a,k,1,EUR,Bob,,first\n", expectedText: "may belong to another debt"},
		"unlogged first payout":          {rows: "a,k,1,EUR,Ann,,frist\n", expectedText: `replaces is "frist"`},
		"other key":                      {rows: "a,other,1,EUR,Ann,,first\n", expectedText: `replaces is "first"`},
		"cancelled":                      {rows: "a,k,1,EUR,Bob,,\n", lookupCode: client.CodeCancelled, expectedText: `line 2: request_id "a" with key_id "k": cancelled`},
		"conflict":                       {rows: "first,k,2,EUR,Ann,,\n", expectedText: "logged with another payout"},
		"archived first payout":          {rows: "a,k,1,EUR,Ann,,archived\n"},
		"failed lookup":                  {rows: "a,k,1,EUR,Bob,,\n", lookupCode: client.CodeUnavailable, expectedText: "look up the rows"},
	} {
		t.Run(name, func(t *testing.T) {
			f, signer := newFixture(t, 0), newSignerWithLog(t, columns+logged)
			f.Signer, f.RetryTimeout, f.AcceptedValues, signer.lookupCode = signer, time.Millisecond, []string{c.acceptedValue}, c.lookupCode
			signer.archivedID = "archived"
			f.writeFile(f.InputPath, columns+c.rows)
			_, err := WriteApprovalRequest(t.Context(), f.Options, func(context.Context) (protocol.Digest, error) { return protocol.Digest{1}, nil })
			if c.expectedText == "" {
				assert.RequireNoError(t, err)
			} else {
				assert.CheckErrorText(t, err, c.expectedText)
			}
			if _, statErr := os.Stat(f.OutputPath); (statErr == nil) != (c.expectedText == "") || signer.callCount > 0 {
				t.Errorf("the request file has the status %v, and the signer has had %d calls", statErr, signer.callCount)
			}
		})
	}
}
