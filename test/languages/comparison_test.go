package languages

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// payoutFields holds the members of a payout in a call, or in a record.
type payoutFields map[string]string

func newPayoutFields(requestID string, changes ...payoutFields) payoutFields {
	var fields payoutFields
	_ = json.Unmarshal(newPayoutCall(requestID, "Ann").Payout, &fields) // newPayoutCall writes an object of strings.
	for _, change := range changes {
		maps.Copy(fields, change)
	}
	return fields
}

func (f payoutFields) buildCall() call {
	return call{Method: "sign_payout", Payout: assert.RequireValue(json.Marshal(f))}
}

// buildPayout does not normalize the instruction.
func (f payoutFields) buildPayout() (payout receipt.Payout) {
	for name, value := range f {
		if field := payout.FindField([]byte(name)); field != nil {
			*field = value
		}
	}
	payout.Amount = assert.RequireValue(receipt.ParseAmount(f["amount"], assert.RequireValue(receipt.ParseCurrency(f["currency"]))))
	return payout
}

// normalizationCases serves the gateway and both clients. Each case is a valid payout. signed has the fields that differ from requested.
var normalizationCases = []struct{ requested, signed payoutFields }{
	{payoutFields{"type": "custody/payout/v4", "reference": "", "bic": "", "purpose": " "}, payoutFields{"purpose": ""}},
	{payoutFields{"amount": "0012.5"}, payoutFields{"amount": "12.50"}},
	{payoutFields{"amount": "00.1"}, payoutFields{"amount": "0.10"}},
	{payoutFields{"scheme": "general", "currency": "JPY", "amount": "0100"}, payoutFields{"amount": "100"}},
	{payoutFields{"scheme": "general", "currency": "KWD", "amount": "100"}, payoutFields{"amount": "100.000"}},
	{payoutFields{"beneficiary": "\u0085\u3000 Jose\u0301\t\n", "executing_bank": " BANKDEFF "}, payoutFields{"beneficiary": "José", "executing_bank": "BANKDEFF"}},
	{payoutFields{"scheme": " Sepa", "reference": "a\u00a0b\u2009c\u202fd\u2018\u2019\u2010\u2011\u2013\u2014"}, payoutFields{"scheme": "sepa", "reference": "a b c d''----"}},
	{payoutFields{"scheme": "GENERAL", "beneficiary": "\u1100\u1161 O\u2019Neil \u212b ﬁ"}, payoutFields{"scheme": "general", "beneficiary": "\uac00 O\u2019Neil \u00c5 ﬁ"}},
	{
		payoutFields{"account": "de89 3704-0044.0532\u00a00130 00", "debtor_account": " DE02 1203 0000 0000 2020 51"},
		payoutFields{"account": payeeAccount, "debtor_account": debtorAccount},
	},
	{
		payoutFields{"bic": "cobadeffxxx", "purpose": "sala", "category_purpose": "supp", "service_level": "sepa", "charge_bearer": "slev"},
		payoutFields{"bic": "COBADEFFXXX", "purpose": "SALA", "category_purpose": "SUPP", "service_level": "SEPA", "charge_bearer": "SLEV"},
	},
	{
		payoutFields{"beneficiary_town": "köln", "beneficiary_country": "de", "debtor_town": "paris", "debtor_country": "fr ", "local_instrument": "inst"},
		payoutFields{"beneficiary_country": "DE", "debtor_country": "FR"},
	},
	{
		payoutFields{"scheme": "general", "currency": "USD", "account": "4011-8822", "bank_code": "1210-0024 8", "clearing_system": "usaba",
			"debtor_account": "55779911", "debtor_bank_code": "20-00-00", "debtor_clearing_system": "gbdsc", "creditor_reference": "inv 7"},
		payoutFields{"bank_code": "121000248", "clearing_system": "USABA", "debtor_bank_code": "200000", "debtor_clearing_system": "GBDSC"},
	},
	{payoutFields{"creditor_reference": "rf18 5390 0754 7034", "creditor_reference_type": "SCOR"}, payoutFields{"creditor_reference": "RF18539007547034"}},
	// This UUID has the check digits of an IBAN.
	{payoutFields{"scheme": "general", "account": "ab65cdef0123456789abcdef01234567", "bic": "COBADEFF", "pay_by": "2999-12-31"}, nil},
}

func TestGatewayNormalizesSharedCases(t *testing.T) {
	for _, test := range normalizationCases {
		actual, expected := newPayoutFields("id", test.requested).buildPayout(), newPayoutFields("id", test.requested, test.signed).buildPayout()
		scheme.Normalize(&actual)
		if actual != expected {
			t.Errorf("%q gives %+v, expected %+v", test.requested, actual, expected)
		}
	}
}

func checkNormalizationOfGateway(t *testing.T, client driver, running *cluster.Cluster) {
	accepted := newPayoutCall("accepted", "Null")
	accepted.Payout = append([]byte(`{"accept_values":["Null"],"bic":null,`), accepted.Payout[1:]...)
	input := newScript(running, accepted)
	for number, test := range normalizationCases {
		input.Calls = append(input.Calls, newPayoutFields(fmt.Sprint("normalized-", number), test.requested).buildCall())
	}
	for _, input.Policy = range []string{input.Policy, ""} {
		checkOutcomes(t, client.runScript(t, input), slices.Repeat([]string{`"instruction"`}, len(input.Calls))...)
	}
}

// comparisonCase is a call, the payout of its receipt, and a part of the expected outcome.
type comparisonCase struct {
	requested payoutFields
	signed    receipt.Payout
	expected  string
}

func listTextFields() []string {
	details := receipt.ListDetailNames()
	return append([]string{"account", "beneficiary", "executing_bank", "reference"}, details[:]...)
}

// listSubstitutions changes, adds and removes each field. It also has spellings that the gateway keeps apart.
func listSubstitutions(addCase func(requested, signed payoutFields, differingField string)) {
	values := map[string][2]string{"amount": {"12.50", "125.00"}, "currency": {"EUR", "USD"}, "pay_by": {"2999-01-01", "2999-01-02"}, "replaces": {"A", "B"}, "scheme": {"sepa", "general"}}
	for _, name := range append(listTextFields(), "amount", "currency", "pay_by", "replaces") {
		pair, hasPair := values[name]
		if !hasPair {
			pair = [2]string{"A", "B"}
		}
		addCase(payoutFields{name: pair[0]}, payoutFields{name: pair[1]}, name)
		addCase(payoutFields{name: ""}, payoutFields{name: pair[0]}, name)
		if newPayoutFields("id")[name] == "" {
			addCase(payoutFields{name: pair[0]}, payoutFields{name: ""}, name)
		}
	}
	for _, spelling := range [][3]string{
		{"amount", "12.500", "12.50"}, {"amount", "1250", "12.50"}, {"beneficiary", "ann", "Ann"}, {"beneficiary", "A nn", "Ann"}, {"beneficiary", "\ufeffAnn", "Ann"},
		{"beneficiary", "\x1fAnn", "Ann"}, {"replaces", " a", "a"}, {"account", "12-3456", "123456"}, {"account", "de00370400440532013000", "DE00370400440532013000"},
		{"creditor_reference", "inv 7", "INV7"}, {"unknown", "a", ""},
	} {
		addCase(payoutFields{spelling[0]: spelling[1]}, payoutFields{spelling[0]: spelling[2]}, spelling[0])
	}
	addCase(payoutFields{"scheme": "general", "beneficiary": "O\u2019Neil"}, payoutFields{"scheme": "general", "beneficiary": "O'Neil"}, "beneficiary")
}

func listComparisonCases() (cases []comparisonCase) {
	listSubstitutions(func(requested, signed payoutFields, differingField string) {
		requestID := fmt.Sprint("id-", len(cases))
		cases = append(cases, comparisonCase{newPayoutFields(requestID, requested), newPayoutFields(requestID, signed).buildPayout(),
			"another payout: its " + differingField + " differs"})
	})
	addNormalized := func(changes payoutFields) {
		requested := newPayoutFields(fmt.Sprint("id-", len(cases)), changes)
		signed := requested.buildPayout()
		scheme.Normalize(&signed)
		if _, err := signed.BuildInstruction(); err == nil && signed.ExecutingBank != "" {
			cases = append(cases, comparisonCase{requested, signed, `"instruction"`})
		}
	}
	for _, test := range normalizationCases {
		addNormalized(test.requested)
	}
	parts := []string{" ", "-", ".", "a", "Z", "7", "rf18", "e\u0301", "\u0323", "\u00a0", "\u2000", "\u2019", "\u2013", "de89 3704 0044 0532 0130 00", "ab65cdef0123456789abcdef01234567"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		changes := payoutFields{}
		for _, name := range listTextFields() {
			for range random.IntN(4) {
				changes[name] += parts[random.IntN(len(parts))]
			}
		}
		changes["scheme"] = []string{"SEPA ", "general"}[random.IntN(2)]
		addNormalized(changes)
	}
	return cases
}

// startReceiptServer answers each payout with the receipt of its request ID.
func startReceiptServer(t *testing.T, receipts map[string]*receipt.Receipt) (url string) {
	return startBatchServer(t, func(response http.ResponseWriter, payouts []payoutFields) {
		var results []map[string]*receipt.Receipt
		for _, payout := range payouts {
			results = append(results, map[string]*receipt.Receipt{"receipt": receipts[payout["request_id"]]})
		}
		fmt.Fprintf(response, `{"results":%s}`, assert.RequireValue(json.Marshal(results)))
	})
}

func TestClientsCompareReceiptWithPayout(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, client driver) {
		signers, cases, salt := logtest.NewCluster(t), listComparisonCases(), make([]byte, 16)
		log := signers.NewLog()
		firstIndex, input := log.GetSize(), script{Token: "token"}
		var expected []string
		for _, test := range cases {
			test.signed.BlindingID, test.signed.InstructionHash = "00000000", receipt.HashInstruction(salt, assert.RequireValue(test.signed.BuildInstruction()))
			log.AddMessage("key-0", test.signed.RequestID, assert.RequireValue(test.signed.BuildMessage()))
			input.Calls, expected = append(input.Calls, test.requested.buildCall()), append(expected, test.expected)
		}
		view, receipts := log.Publish(), map[string]*receipt.Receipt{}
		for offset, test := range cases {
			signed := view.CreateReceipt(firstIndex + uint64(offset))
			signed.Instruction, signed.InstructionSalt = assert.RequireValue(test.signed.BuildInstruction()), salt
			receipts[signed.RequestID] = signed
		}
		// This receipt has the instruction that the call asks for, but the hash of another one.
		swapped, requested := receipts[cases[0].signed.RequestID], cases[0].requested.buildPayout()
		swapped.Instruction, expected[0] = assert.RequireValue(requested.BuildInstruction()), "does not match the message's instruction_hash"
		input.URLs = []string{startReceiptServer(t, receipts)}
		for _, input.Policy = range []string{string(signers.PolicyText), ""} {
			checkOutcomes(t, client.runScript(t, input), expected...)
		}
	})
}
