package payoutfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/examples"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const header = "request_id,key_id,amount,currency,beneficiary,reference\n"

// readWithOptions reads text as a file of expected payouts, whose objections do not count.
func readWithOptions(t *testing.T, text string, options ReadOptions) (messages []string, summary *Summary, err error) {
	rows := newSpool(&memoryStorage{})
	if summary, err = validateRows(t.Context(), strings.NewReader(text), options, rows); err != nil {
		return nil, nil, err
	}
	for row, err := range rows.ReadRows() {
		messages = append(messages, string(assert.RequireValue(row, err).Message))
	}
	return messages, summary, nil
}

func readForSigning(t *testing.T, text string, options ReadOptions) ([]string, *Summary, error) {
	options.IsSigning = true
	messages, summary, err := readWithOptions(t, text, options)
	if err == nil && summary.Objections != nil {
		return nil, nil, summary.Objections
	}
	return messages, summary, err
}

// readMessages reads text for signing. It also checks that a file of expected payouts gives the same result.
func readMessages(t *testing.T, text string, ignoredColumns ...string) ([]string, *Summary, error) {
	t.Helper()
	messages, summary, err := readForSigning(t, text, ReadOptions{IgnoredColumns: ignoredColumns})
	expected, _, expectedErr := readWithOptions(t, text, ReadOptions{IgnoredColumns: ignoredColumns})
	if (err == nil) != (expectedErr == nil) || !slices.Equal(messages, expected) {
		t.Errorf("%.200q: signing gives %.200q and the error %v, expected %.200q and %v", text, messages, err, expected, expectedErr)
	}
	return messages, summary, err
}

// readWithRefusedColumns checks that signing refuses exactly refusedColumns, and then reads text with them ignored.
func readWithRefusedColumns(t *testing.T, text string, refusedColumns ...string) ([]string, error) {
	t.Helper()
	var names []string
	if _, _, err := readForSigning(t, text, ReadOptions{}); err != nil {
		for line := range strings.Lines(err.Error()) {
			if rest, isColumn := strings.CutPrefix(line, `column "`); isColumn {
				names = append(names, strings.Split(rest, `"`)[0])
			}
		}
	}
	if !slices.Equal(names, refusedColumns) {
		t.Errorf("%.200q: signing refuses %q, expected the columns %q", text, names, refusedColumns)
	}
	messages, _, err := readMessages(t, text, refusedColumns...)
	return messages, err
}

func TestEqualPayoutsGiveEqualBytes(t *testing.T) {
	const expected = `{"amount":"1234.50","beneficiary":"Müller, \"M\" & Co","currency":"EUR","key_id":"key-0","reference":"","request_id":"p-1","type":"custody/payout/v1"}`
	const row = `p-1,key-0,1234.50,EUR,"Müller, ""M"" & Co",` + "\n"
	for name, text := range map[string]string{
		"standard":         header + row,
		"byte-order mark":  "\ufeff" + header + row,
		"UTF-16":           assert.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(header + row)),
		"CRLF":             strings.ReplaceAll(header+row, "\n", "\r\n"),
		"no final newline": header + strings.TrimSpace(row),
		"empty rows":       "\n,,,,,\n" + header + " \n,,,,,\n" + row + "\n\n",
		"title rows":       "Payouts of 7 January; \"final\",,,,,\nsep=,\n" + header + row,
		"decomposed":       header + strings.Replace(row, "ü", "u\u0308", 1),
		"spaces and case":  header + ` p-1 , key-0 , 1234.5 , eur , "Müller, ""M"" & Co", `,
		"semicolons":       "Reference;AMOUNT;Currency;Request ID;key-id;Beneficiary;Note;\n" + `;1.234,5;EUR;p-1;key-0;"Müller, ""M"" & Co";x;`,
		"tabs":             strings.ReplaceAll(header, ",", "\t") + "p-1\tkey-0\t1 234,50\tEUR\t\"Müller, \"\"M\"\" & Co\"\t",
		"JSON Lines":       "\ufeff\n" + `{"key_id":"key-0","request_id":"p-1","amount":"1234.5","currency":"EUR","beneficiary":"M\u00fcller, \"M\" & Co","reference":null,"note":[{}]}` + "\r\n\n",
	} {
		refusedColumns := map[string][]string{"semicolons": {"Note"}, "JSON Lines": {"note"}}[name]
		if messages, err := readWithRefusedColumns(t, text, refusedColumns...); err != nil || len(messages) != 1 || messages[0] != expected {
			t.Errorf("%s: messages are %q, error is %v", name, messages, err)
		}
	}
}

func TestAmountHasOneReadingOrIsRefused(t *testing.T) {
	standard, point, comma := amountParser{isPointDefault: true}, amountParser{separator: DecimalPoint}, amountParser{separator: DecimalComma}
	for _, test := range []struct {
		parser     amountParser
		text, code string
		minorUnits uint64
		err        string
	}{
		{text: "12.5", code: "EUR", minorUnits: 1250},
		{text: "12,50", code: "EUR", minorUnits: 1250},
		{text: "0012.5000", code: "EUR", minorUnits: 1250},
		{text: "0,010", code: "EUR", minorUnits: 1},
		{text: "1,234.56", code: "USD", minorUnits: 123456},
		{text: "1.234.567", code: "EUR", minorUnits: 123456700},
		{text: "1\u202f234,56", code: "EUR", minorUnits: 123456},
		{text: "1’234.56", code: "CHF", minorUnits: 123456},
		{text: "500.00", code: "JPY", minorUnits: 500},
		{text: "9999999999999999.99", code: "EUR", minorUnits: 999999999999999999},
		{parser: standard, text: "1.234", code: "KWD", minorUnits: 1234},
		{parser: point, text: "1,234", code: "EUR", minorUnits: 123400},
		{parser: comma, text: "1,230", code: "EUR", minorUnits: 123},
		{parser: comma, text: "12.50", code: "EUR", err: "with a decimal comma"},
		{parser: standard, text: "1,234", code: "EUR", err: "ambiguous"},
		{parser: standard, text: "1,234", code: "KWD", err: "ambiguous"},
		{parser: standard, text: "1.500", code: "EUR", err: "ambiguous"},
		{parser: standard, text: "1.000", code: "JPY", err: "ambiguous"},
		{text: "1.234", code: "KWD", err: "ambiguous"},
		{text: "1234.567", code: "EUR", err: "has 3 decimals, but EUR has 2"},
		{text: "0.5", code: "JPY", err: "JPY has 0"},
		{text: "0.00", code: "EUR", err: "zero"},
		{text: "10000000000000000", code: "EUR", err: "more than 18 digits"},
		{text: "3,40,000.00", code: "INR", minorUnits: 34000000},
		{text: "₹1,10,00,000", code: "INR", minorUnits: 1100000000},
		{text: "+8,25", code: "EUR", minorUnits: 825},
		{text: ".75", code: "USD", minorUnits: 75},
		{text: "1.300,10\u00a0€", code: "EUR", minorUnits: 130010},
		{text: "$5", code: "CAD", minorUnits: 500},
		{text: "5 zł", code: "PLN", minorUnits: 500},
		{text: "chf 5", code: "CHF", minorUnits: 500},
		{text: "$5", code: "EUR", err: "not the code or the symbol"},
		{text: "5K", code: "MMK", err: "not the code or the symbol"},
		{text: "-€5", code: "EUR", err: "not a positive"},
		{text: "+", code: "EUR", err: "not a positive"},
		{text: "12.", code: "EUR", err: "not a positive"},
		{parser: standard, text: "120.000", code: "IQD", err: "ambiguous"},
		{parser: point, text: "120.000", code: "IQD", minorUnits: 120000},
		{text: "-5", code: "EUR", err: "not a positive"},
		{text: "1.2E+5", code: "EUR", err: "not a positive"},
		{text: "12,34.5", code: "EUR", err: "not a positive"},
	} {
		amount, err := test.parser.parseAmount(test.text, receipt.Currency([]byte(test.code)))
		minorUnits := amount.MinorUnits
		if test.err != "" {
			assert.CheckErrorText(t, err, test.err)
		} else if err != nil || minorUnits != test.minorUnits {
			t.Errorf("%s %s is %d minor units, error %v, expected %d", test.text, test.code, minorUnits, err, test.minorUnits)
		}
	}
}

func TestInvalidFileIsRefusedWithPositionAndCause(t *testing.T) {
	const valid = "p-1,key-0,1.00,EUR,A,r\n"
	const object = `{"request_id":"p-1","key_id":"k","currency":"EUR","beneficiary":"A","reference":""`
	for expected, text := range map[string]string{
		"none of the first 50 lines is a header":                            "a,b",
		`file lacks the columns "key_id"`:                                   "request_id,amount,currency,beneficiary,reference\n",
		"amount in columns 1 and 4":                                         "Amount," + header,
		"line 1 may be a payout":                                            valid + header + valid,
		`line 5, column 3 (amount): "1,234" is amb`:                         "Title\n\n" + header + "\np-1,k,\"1,234\",EUR,A,\n",
		`line 4, column 4 (currency): "EURO"`:                               header + "p-1,k,1,EUR,\"A\nB\",\np-2,k,1,EURO,A,\n",
		`line 3, column 1 (request_id): "p-1" is also on line 2, with diff`: header + valid + "p-1,key-1,1.00,EUR,A,r\n",
		"line 2, column 1 (request_id): request_id has byte":                header + "pé,k,1,EUR,A,\n",
		"line 2, column 2 (key_id)":                                         header + "p,k k,1,EUR,A,\n",
		"line 2, column 5 (beneficiary): value is empty":                    header + "p,k,1,EUR, ,\n",
		"save the file as UTF-8":                                            header + "p,k,1,EUR,M\xfcller,\n",
		"line 2, column 7: row has 7 fields":                                header + "p,k,1,EUR,Smith, John,\n",
		"line 2, column 6: row has 5 fields":                                header + "p,k,1,EUR,Smi",
		"line 2, column 5: extraneous or missing":                           header + "p,k,1,EUR,\"A,\n" + valid,
		"line 2: message would have":                                        header + "p,k,1,EUR,A," + strings.Repeat("r", client.MaxMessageSize),
		"line 2: row is longer than":                                        header + "p,k,1,EUR,\"A,\n" + strings.Repeat(valid, MaxRowSize/10),
		"line 1 is longer than":                                             strings.Repeat("x", MaxRowSize+1),
		"amounts of the form 1.234 ambiguous":                               header + "p,k,1.500,KWD,A,\nq,k,\"2,5\",EUR,A,\n",
		"line 1, field amount: field is missing":                            object + "}\n" + object + `,"amount":"1"}`,
		"line 1, field amount: field occurs twice":                          object + `,"amount":"1","Amount":"2"}`,
		"line 1, field amount: value is not a JSON string":                  object + `,"amount":1.5}`,
		"line 2: expected one JSON object a line":                           object + `,"amount":"1"}` + "\n[]",
	} {
		_, _, err := readMessages(t, text)
		assert.CheckErrorText(t, err, expected)
	}
}

func TestAllErrorsAreCountedAndFirstAreListed(t *testing.T) {
	_, _, err := readMessages(t, header+strings.Repeat("p,,x,EUR,A,\n", maxListedErrors))
	if problems, ok := errors.AsType[*RowErrors](err); !ok || problems.Count != 2*maxListedErrors || len(problems.Errors) != maxListedErrors {
		t.Fatalf("error is %.200v", err)
	}
	assert.CheckErrorText(t, err, "and 1000 more errors")
}

func TestSummaryCountsRepeatedPayoutOnce(t *testing.T) {
	var text strings.Builder
	text.WriteString(header + "a,k,0.1,EUR,A,\nb,k,0.2,EUR,A,\na,k,0.10,eur,A,\n")
	for _, id := range "0123456789" {
		text.WriteString(string(id) + ",k,999999999999999999,JPY,A,\n")
	}
	messages, summary, err := readMessages(t, text.String())
	const expected = "Currency Payouts Sum EUR 2 0.30 JPY 10 9999999999999999990 Rows that repeat an earlier row, and are counted once: 1 " +
		"Payouts without an account, which `custody bank accept` rejects: 12 Payouts without an executing_bank, which only their key's sole bank may pay: 12"
	if err != nil || len(messages) != 13 || strings.Join(strings.Fields(summary.String()), " ") != expected {
		t.Fatalf("%d messages, error %v, summary:\n%s", len(messages), err, summary)
	}
}

func TestSpoolDistinguishesIDsWithEqualHash(t *testing.T) {
	rows := newSpool(&memoryStorage{})
	defer rows.file.Close()
	assert.RequireValue(rows.addRow(Row{Line: 1, Request: client.Request{RequestID: "a"}}))
	rows.offsets[maphash.String(hashSeed, "b")] = 0
	if earlier := assert.RequireValue(rows.addRow(Row{Line: 2, Request: client.Request{RequestID: "b"}})); earlier != nil || assert.RequireValue((&File{spool: rows}).FindRow("b")).Line != 2 {
		t.Fatalf("ID b was confused with %+v", earlier)
	}
}

// Each message must be valid JSON, and a row that holds the same message.
func FuzzReadPayoutFile(f *testing.F) {
	f.Add(string(examples.PayoutsCSV))
	f.Add("Title\r\nRequest ID;key_id;amount;currency;beneficiary;reference\r\np;k;1.234,5;eur;\"A\\\t\r\nB\";\r\n")
	f.Add(`{"request_id":"p","key_id":"k","amount":"1.234","currency":"KWD","beneficiary":"u\u0308","reference":"","x":{}}`)
	f.Fuzz(func(t *testing.T, text string) {
		messages, _, _ := readWithOptions(t, text, ReadOptions{})
		signedMessages, _, _ := readForSigning(t, text, ReadOptions{})
		for _, message := range append(messages, signedMessages...) {
			var compact bytes.Buffer
			if err := json.Compact(&compact, []byte(message)); err != nil || compact.String() != message {
				t.Fatalf("message %q is not compact JSON: %v", message, err)
			}
			if strings.Contains(message, "IQD") {
				continue // Its canonical amounts need --decimal-separator.
			}
			if again, _, err := readWithOptions(t, message, ReadOptions{}); err != nil || again[0] != message {
				t.Fatalf("message %q reads back as %q, error %v", message, again, err)
			}
		}
	})
}
