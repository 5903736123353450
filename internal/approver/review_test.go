package approver

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var euro = receipt.Currency{'E', 'U', 'R'}

func buildClearPayout(number int, minorUnits uint64, beneficiary, account string) *Payout {
	fields := receipt.Payout{RequestID: fmt.Sprint("r-", number), KeyID: "key-0", Amount: receipt.Amount{Currency: euro, MinorUnits: minorUnits}, Beneficiary: beneficiary, Account: account}
	return &Payout{Message: assert.RequireValue(fields.BuildMessage())}
}

func buildPrivatePayout(edits ...func(*receipt.Payout)) *Payout {
	fields := receipt.Payout{
		RequestID: "p-1", KeyID: "key-1", Amount: receipt.Amount{Currency: receipt.Currency{'G', 'B', 'P'}, MinorUnits: 700}, ExecutingBank: "BANKGB22", Beneficiary: "Ada", Account: "31926819", BlindingID: "00000001",
		Details: receipt.Details{Scheme: "general", DebtorName: "Purlane", DebtorAccount: "DE02120300000000202051", BankCode: "601613", ClearingSystem: "GBDSC"},
	}
	for _, edit := range edits {
		edit(&fields)
	}
	payout := &Payout{Instruction: assert.RequireValue(fields.BuildInstruction()), InstructionSalt: make([]byte, receipt.SaltSize)}
	fields.InstructionHash = receipt.HashInstruction(payout.InstructionSalt, payout.Instruction)
	payout.Message = assert.RequireValue(fields.BuildMessage())
	return payout
}

func writeRequest(statedCount int, payouts ...*Payout) string {
	var output bytes.Buffer
	writer := assert.RequireValue(NewRequestWriter(&output, protocol.Digest{7}, statedCount))
	for _, payout := range payouts {
		_ = writer.WritePayout(payout) // A buffer does not fail.
	}
	_ = writer.Flush()
	return output.String()
}

func TestReviewShowsWhatItsTreeCovers(t *testing.T) {
	payouts := []*Payout{buildPrivatePayout(), buildClearPayout(0, 50000, "Second", "acct-2"), buildClearPayout(1, 90000, "First", "acct-1"), buildClearPayout(2, 40000, "Third", "acct-3")}
	for number := 3; number < 103; number++ {
		payouts = append(payouts, buildClearPayout(number, 9900, fmt.Sprint("Alias ", number), "acct-4"))
	}
	// The file has passed through an editor.
	file := "\ufeff" + strings.ReplaceAll(writeRequest(len(payouts), payouts...), "\n", "\r\n") + "\r\n"
	review := assert.RequireValue(ReviewRequest(strings.NewReader(file), 2))
	expected := `Largest payouts:
          900.00 EUR  to "acct-1", "First"
                      request "r-1", key "key-0"
          500.00 EUR  to "acct-2", "Second"
                      request "r-0", key "key-0"
            7.00 GBP  to "31926819" at "GBDSC 601613", "Ada"
                      request "p-1", key "key-1", from "DE02120300000000202051"

Largest sums of several payouts to one payee:
         9900.00 EUR  in 100 payouts to "acct-4"

Currency   Payouts    Payees                  Sum
EUR            103         4             11700.00
GBP              1         1                 7.00
Payouts: 104, keys: 2, replacements: 0
Cluster: 07` + strings.Repeat("0", 62) + "\n"
	if review.String() != expected {
		t.Errorf("review is\n%s\nexpected\n%s", review, expected)
	}
	signed := approval.Sign(ed25519.NewKeyFromSeed(make([]byte, 32)), review.ClusterID, time.Now(), review.Tree)
	for _, payout := range payouts {
		if !signed.CoversMessage(payout.Message) {
			t.Errorf("the approval lacks %s", payout.Message)
		}
	}
}

func TestReviewAddsAllSpellingsOfOnePayee(t *testing.T) {
	const iban = "DE67120300000000100001"
	buildPayout := func(account, bankCode, bic string) *Payout {
		return buildPrivatePayout(func(fields *receipt.Payout) {
			fields.Account, fields.BankCode, fields.BIC = account, bankCode, bic
			if bankCode == "" {
				fields.ClearingSystem = ""
			}
		})
	}
	for _, c := range []struct {
		name, expected string
		first, second  *Payout
	}{
		{"IBAN with two BICs", `in 2 payouts to "` + iban + `"` + "\n", buildPayout(iban, "", "BYLADEM1001"), buildPayout(iban, "", "COBADEFF")},
		{"bank code with two BICs", `in 2 payouts to "31926819"`, buildPayout("31926819", "601613", "NWBKGB2L"), buildPayout("31926819", "601613", "")},
		{"two branches", `in 2 payouts to "31926819"`, buildPayout("31926819", "", "NWBKGB2L001"), buildPayout("31926819", "", "NWBKGB2L")},
		{"leading zeros", "in 2 payouts", buildPayout("0031926819", "601613", ""), buildPayout("31926819", "601613", "")},
		{"separators", "in 2 payouts", buildClearPayout(0, 1, "A", "60-16-13 31926819"), buildClearPayout(1, 1, "B", "60161331926819")},
		{"letter case", "in 2 payouts", buildClearPayout(0, 1, "Eve Ltd.", ""), buildClearPayout(1, 1, "EVE LTD", "")},
		{"two bank codes", "GBP              2         2", buildPayout("31926819", "601613", ""), buildPayout("31926819", "601614", "")},
		{"two banks", "GBP              2         2", buildPayout("31926819", "", "NWBKGB2L"), buildPayout("31926819", "", "BARCGB22")},
	} {
		review := assert.RequireValue(ReviewRequest(strings.NewReader(writeRequest(2, c.first, c.second)), 1))
		if !strings.Contains(review.String(), c.expected) {
			t.Errorf("%s: expected %q in\n%s", c.name, c.expected, review)
		}
	}
}

func TestReviewAddsBeyond64Bits(t *testing.T) {
	var payouts []*Payout
	for number := range 40 {
		payouts = append(payouts, buildClearPayout(number, 5e17, "A", "acct-1"))
	}
	review := assert.RequireValue(ReviewRequest(strings.NewReader(writeRequest(40, payouts...)), 1))
	if count := strings.Count(review.String(), "200000000000000000.00"); count != 2 {
		t.Errorf("the sum occurs %d times, expected for the payee and for the currency:\n%s", count, review)
	}
}

func TestReviewRefusesWhatItCannotShow(t *testing.T) {
	valid, otherPayee, noInstruction, addedInstruction := buildClearPayout(0, 1, "A", ""), buildPrivatePayout(), buildPrivatePayout(), buildPrivatePayout()
	otherPayee.Instruction = bytes.Replace(otherPayee.Instruction, []byte("Ada"), []byte("Eve"), 1)
	noInstruction.Instruction, noInstruction.InstructionSalt, addedInstruction.Message = nil, nil, valid.Message
	for file, expected := range map[string]string{
		writeRequest(1, otherPayee):                      "do not match",
		writeRequest(1, noInstruction):                   "without its instruction",
		writeRequest(1, addedInstruction):                "no instruction_hash",
		writeRequest(1, &Payout{Message: []byte("pay")}): "not a payout",
		writeRequest(2, valid):                           "only 1 payouts",
		writeRequest(1, valid, valid):                    "more than the 1 payouts",
		writeRequest(0):                                  "payout_count is 0",
		writeRequest(1) + strings.Repeat("x", 1<<17):     "too long",
		"request_id,key_id\n":                            "not a file of",
		"":                                               "not a file of",
		strings.Replace(writeRequest(1, valid), `{"message"`, `{"message":"cGF5","message"`, 1): "duplicate",
	} {
		_, err := ReviewRequest(strings.NewReader(file), 10)
		assert.CheckErrorText(t, err, expected)
	}
}

func TestCreateOutputReplacesOnlyItsOwnKind(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output")
	for content, isReplaced := range map[string]bool{writeRequest(1): true, "": true, "request_id,key_id\n": false} {
		assert.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		output, err := CreateOutput(path, "a request", IsRequest)
		if (err == nil) != isReplaced {
			t.Errorf("%q: error is %v", content, err)
		}
		if err == nil {
			output.Discard()
		}
	}
}

// FuzzReviewRequest checks that neither a review nor an error has a character that a terminal interprets.
func FuzzReviewRequest(f *testing.F) {
	f.Add(writeRequest(2, buildPrivatePayout(), buildClearPayout(0, 1, "A\n  1.00 EUR\tto \u202eB\u200b"+strings.Repeat("x", 99), "a\u2066b")))
	f.Add(writeRequest(1) + "{\"\x1b[2J\":\x1b}")
	f.Add(writeRequest(1) + `{"\u001b[2J":1,"\u001b[2J":1}`)
	f.Add(writeRequest(1, &Payout{Message: []byte("{\"\x1b[2J\":\"\",\"type\":\"custody/payout/v1\"}")}))
	f.Fuzz(func(t *testing.T, file string) {
		var shown strings.Builder
		if review, err := ReviewRequest(strings.NewReader(file), 3); err != nil {
			_, _ = io.WriteString(&shown, err.Error())
		} else if shown.WriteString(review.String()); strings.Contains(shown.String(), "\n  1.00") {
			t.Errorf("a payout has added a line:\n%s", review)
		}
		if strings.ContainsFunc(shown.String(), func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) }) {
			t.Errorf("the output is %q", shown.String())
		}
	})
}

func BenchmarkReviewRequest(b *testing.B) {
	payouts := make([]*Payout, 1_000_000)
	for number := range payouts {
		payouts[number] = buildClearPayout(number, uint64(1+number), "Beneficiary", fmt.Sprint("acct-", number))
	}
	file := writeRequest(len(payouts), payouts...)
	for b.Loop() {
		assert.RequireValue(ReviewRequest(strings.NewReader(file), 10))
	}
}
