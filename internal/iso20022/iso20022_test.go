package iso20022

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func readTransfers(text []byte) (transfers []*Transfer, unsigned []UnsignedElement, err error) {
	reader, err := NewInitiationReader(bytes.NewReader(text))
	for err == nil {
		var next *Transfer
		if next, err = reader.ReadTransfer(); errors.Is(err, io.EOF) {
			return transfers, reader.UnsignedElements, nil
		}
		transfers = append(transfers, next)
	}
	return nil, nil, err
}

// drawPayout returns a payout of the scheme general, with a random subset of the optional fields.
func drawPayout(random *rand.Rand, number int) receipt.Payout {
	draw := func(values ...string) string { return values[random.IntN(len(values))] }
	drawAddress := func() receipt.Address {
		if random.IntN(3) == 0 {
			return receipt.Address{}
		}
		address := receipt.Address{Street: draw("", "Rue <A>"), BuildingNumber: draw("", "1"), PostalCode: draw("", "75001"), Town: "Paris", Region: draw("", "IDF"), Country: "FR"}
		address.Line1, address.Line2, _ = strings.Cut(draw("", "one", "one|two", "same|same"), "|")
		return address
	}
	id := fmt.Sprint("id-", number)
	p := receipt.Payout{RequestID: id, ExecutingBank: isotest.Bank, Beneficiary: draw("山田", `O'Neil & "Sons"`), Reference: draw("", "a ]]> b"), Account: draw(isotest.CreditorIBAN, "87654321", "ab12cdef0123456789abcdef01234567")}
	p.Amount = receipt.Amount{Currency: receipt.Currency([]byte(draw("GBP", "JPY", "KWD"))), MinorUnits: 1 + random.Uint64N(1e9)}
	p.Details = receipt.Details{
		Scheme: scheme.General, DebtorName: "Purlane", DebtorAccount: isotest.DebtorIBAN, BIC: "HERAGB80", EndToEndID: id, ExecutionDate: draw("2040-01-15", "2040-01-16"),
		Purpose: draw("", "SALA"), CategoryPurpose: draw("", "SUPP"), ServiceLevel: draw("", "NURG"), LocalInstrument: draw("", "PPD", "Faster Payments"), ChargeBearer: draw("", "SHAR"),
		UltimateDebtor: draw("", "Shop"), UltimateBeneficiary: draw("", "Child"), BeneficiaryAddress: drawAddress(), DebtorAddress: drawAddress(),
	}
	p.CreditorReference, p.CreditorReferenceType, _ = strings.Cut(draw("", "123", "RF18539007547034|SCOR", "456|QRR"), "|")
	p.BankCode, p.ClearingSystem, _ = strings.Cut(draw("", "200415|GBDSC"), "|")
	if random.IntN(2) == 0 {
		p.DebtorAccount, p.DebtorBankCode, p.DebtorClearingSystem = "12345678", "040004", "GBDSC"
	}
	return p
}

func writePayouts(t *testing.T, bank string, payouts ...receipt.Payout) []byte {
	var output bytes.Buffer
	assert.RequireNoError(t, WriteInitiation(&output, &Initiation{MessageID: "m", CreatedAt: time.Date(2040, 1, 14, 23, 0, 0, 0, time.UTC), Bank: bank,
		VisitPayouts: func(visit func(*receipt.Payout, string) error) (err error) {
			for i := range payouts {
				err = errors.Join(err, visit(&payouts[i], fmt.Sprint(i)))
			}
			return err
		}}))
	isotest.CheckSchema(t, "pain.001.001.09", output.Bytes())
	return output.Bytes()
}

func TestEveryFieldSurvivesWritingAndReading(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var payouts []receipt.Payout
	isUsed := map[string]bool{}
	for number := range 1000 {
		payout := drawPayout(random, number)
		if err := scheme.Check(&payout); err != nil {
			t.Fatal(err)
		}
		for i, detail := range payout.ListDetails() {
			if *detail != "" {
				isUsed[receipt.ListDetailNames()[i]] = true
			}
		}
		payouts = append(payouts, payout)
	}
	if len(isUsed) != receipt.DetailCount {
		t.Errorf("the payouts use only the fields %v of %v", isUsed, receipt.ListDetailNames())
	}
	transfers, unsigned, err := readTransfers(writePayouts(t, isotest.Bank, payouts...))
	if err != nil || len(transfers) != len(payouts) {
		t.Fatalf("read %d transfers with the error %v, expected %d", len(transfers), err, len(payouts))
	}
	for i, transfer := range transfers {
		transfer.Amount = assert.RequireValue(receipt.ParseAmount(transfer.Decimal, receipt.Currency([]byte(transfer.Currency))))
		if transfer.Payout != payouts[i] || transfer.Err != nil {
			t.Fatalf("transfer is %+v with the error %v, expected %+v", transfer.Payout, transfer.Err, payouts[i])
		}
	}
	for _, element := range unsigned {
		if !element.IsHarmless {
			t.Errorf("%+v is not signed", element)
		}
	}
}

func TestWriterSuppliesWhatBanksRequire(t *testing.T) {
	payout := receipt.Payout{Beneficiary: "A", Account: isotest.CreditorIBAN, Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 999_999_999_999_999_999},
		Details: receipt.Details{Scheme: scheme.SEPA, DebtorName: "Purlane", DebtorAccount: isotest.DebtorIBAN, EndToEndID: "e", CreditorReference: "RF18539007547034"}}
	text := string(writePayouts(t, "First & Last Bank", payout, payout))
	for expected, count := range map[string]int{
		"<PmtInf>": 1, "<NbOfTxs>2<": 2, "<CtrlSum>": 0, "<SvcLvl><Cd>SEPA<": 1, "<ChrgBr>SLEV<": 1, "<Cd>SCOR<": 2, "<Dt>2040-01-14<": 1, "<FinInstnId><Othr><Id>NOTPROVIDED<": 1, "<Nm>First &amp; Last Bank<": 1,
	} {
		if strings.Count(text, expected) != count {
			t.Errorf("document lacks %q %d times:\n%s", expected, count, text)
		}
	}
}

func TestOnlyABICIsWrittenAsOne(t *testing.T) {
	payout := drawPayout(rand.New(rand.NewPCG(1, 2)), 0)
	payout.BIC, payout.Account = "", isotest.CreditorIBAN
	for bank, expected := range map[string]string{"BANKDEFFXXX": "<BICFI>BANKDEFFXXX<", "Barclays": "<Nm>Barclays</Nm></FinInstnId>", "POSTOFFI": "<Nm>POSTOFFI</Nm></FinInstnId>"} {
		if text := string(writePayouts(t, bank, payout)); !strings.Contains(text, expected) {
			t.Errorf("document lacks %q:\n%s", expected, text)
		}
	}
}

// TestCutsDoNotChangeTokens moves the end of the first block through a comment and a CDATA section that contain tags.
func TestCutsDoNotChangeTokens(t *testing.T) {
	hidden := "<!-- " + isotest.FormatTransfer("hidden", "5") + " -->"
	visible := strings.Replace(isotest.FormatTransfer("visible", "1"), "Fish &amp; chips", "<![CDATA[<a> <b>]]> <?x <y?>c", 1)
	text := isotest.FormatInitiation("1", hidden+visible)
	start := strings.Index(text, hidden)
	for offset := 0; offset < len(hidden+visible); offset += 3 {
		padding := strings.Repeat("\n", blockSize-start-offset)
		transfers, _, err := readTransfers([]byte(text[:start] + padding + text[start:]))
		expectedLine := 1 + strings.Count(text[:start]+padding+hidden, "\n")
		if err != nil || len(transfers) != 1 || transfers[0].RequestID != "visible" || transfers[0].Reference != "<a> <b> c" || transfers[0].Line != expectedLine {
			t.Fatalf("cut at offset %d: got %d transfers and the error %v", offset, len(transfers), err)
		}
	}
}

func TestEveryTruncationFails(t *testing.T) {
	initiation := strings.TrimSpace(isotest.FormatInitiation("1", isotest.FormatTransfer("a", "1")))
	for size := range len(initiation) {
		if _, _, err := readTransfers([]byte(initiation[:size])); err == nil || errors.Is(err, io.EOF) {
			t.Fatalf("the first %d bytes of an initiation give the error %v", size, err)
		}
	}
	returns := strings.TrimSpace(isotest.FormatReturns(isotest.FormatReturn("i", "a", "1")))
	isotest.CheckSchema(t, "pacs.004.001.10", []byte(returns))
	for size := range len(returns) + 1 {
		if err := ReadReturns(strings.NewReader(returns[:size]), func(*Return) {}); (err == nil) != (size == len(returns)) {
			t.Fatalf("the first %d of %d bytes of a return give the error %v", size, len(returns), err)
		}
	}
}

func TestLimits(t *testing.T) {
	text := isotest.FormatInitiation("1", isotest.FormatTransfer("a", "1"))
	var manyKinds strings.Builder
	for number := range maxUnsignedElements {
		fmt.Fprintf(&manyKinds, "<X%d>1</X%[1]d>", number)
	}
	for expected, inserted := range map[string]string{
		"path of an element has more": strings.Repeat("<a>", 10_000),
		"a tag or a text of more":     "<a>" + strings.Repeat("x", 2*maxTokenSize),
		"has a text of more":          "<a>" + strings.Repeat("xxxxxxxxxxxxxxxx<!---->", maxTokenSize/8),
		"malformed or truncated":      "<!--" + strings.Repeat("<a>", maxTokenSize),
		"kinds of element":            manyKinds.String(),
	} {
		_, _, err := readTransfers([]byte(strings.Replace(text, "<Cdtr>", inserted+"<Cdtr>", 1)))
		assert.CheckErrorText(t, err, expected)
	}
}

func FuzzReadInitiation(f *testing.F) {
	f.Add([]byte(isotest.FormatInitiation("3.5", isotest.FormatTransfer("a", "1"), isotest.FormatTransfer("b", "2.50"))))
	f.Fuzz(func(t *testing.T, text []byte) {
		transfers, _, _ := readTransfers(text)
		for _, transfer := range transfers {
			if decimal, err := parseDecimal(transfer.Decimal); transfer.Err == nil && (err != nil || decimal != transfer.Decimal || transfer.RequestID == "") {
				t.Errorf("transfer %+v has no error", transfer)
			}
		}
	})
}

func FuzzReadReturns(f *testing.F) {
	f.Add(isotest.FormatReturns(isotest.FormatReturn("i", "a", "1.00")))
	payout := receipt.Payout{Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 100}}
	f.Fuzz(func(t *testing.T, text string) {
		_ = ReadReturns(strings.NewReader(text), func(returned *Return) {
			if returned.CheckPayout(&payout) == nil && returned.amounts[0] != "1 EUR" {
				t.Errorf("%+v passes for a whole return", returned)
			}
		})
	})
}
