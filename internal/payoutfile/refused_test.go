package payoutfile

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

// Each skipped row must have a valid request ID and a problem.
func FuzzSkipInvalidRow(f *testing.F) {
	const row = `{"request_id":"p","key_id":"k","amount":"1.00","currency":"EUR","scheme":"sepa","executing_bank":"BANKDEFF",` +
		`"debtor_name":"A","debtor_account":"DE02120300000000202051","beneficiary":"B_","account":"DE89370400440532013000"}` + "\n"
	f.Add(row + strings.Replace(row, "B_", "B", 1))
	f.Add(strings.Replace(row, `"1.00"`, "1", 1) + `{"request_id":"q"}`)
	f.Add("request_id,key_id,amount,currency,beneficiary,reference\np,k,,EUR,B,\nq,k\n")
	f.Add("request_id,key_id,amount,currency,beneficiary,reference\np,x,1,EUR,B,\np,y,1,EUR,B,\nq,x,1,EUR,B,\nq,k,1,EUR,B,\n")
	f.Fuzz(func(t *testing.T, text string) {
		options := ReadOptions{IsExpected: true, SkipInvalidRow: func(requestID string, problem *RowError) {
			if err := protocol.ValidateRequestID(requestID); err != nil || problem == nil {
				t.Errorf("skipped request_id %q has error %v and problem %v", requestID, err, problem)
			}
		}}
		options.IsRefusedByLog = func(_, terms string) (bool, error) { return ParseTerms(terms).KeyID != "k", nil }
		_ = VisitMessageHashes(t.Context(), strings.NewReader(text), options, func(string, [sha256.Size]byte, bool, string) {})
	})
}
