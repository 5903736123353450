package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// returnTypes has every version, since the elements that are read have not changed.
var returnTypes = regexp.MustCompile(`^pacs\.004\.001\.\d\d$`)

var (
	messageNameSyntax        = regexp.MustCompile(`^(?i)[a-z]{4}\.\d{3}`)
	creditTransferNameSyntax = regexp.MustCompile(`^(?i)(pacs\.008|pain\.001)`)
)

// duplicateReasonSyntax matches the reason codes of a duplicate (AM05, DUPL, DU01 to DU05, RF01), of a recall, which can be that of a
// duplicate (FOCR), and of a payment that came back before (ARDT). A free text can have such a code, or a form of "duplicate".
var duplicateReasonSyntax = regexp.MustCompile(`(?i)\b(AM05|DUPL|DU0[1-5]|RF01|FOCR|ARDT)\b|dupli[ck]`)

// ManualReturnHint ends the error for a return that only the bank can decide.
const ManualReturnHint = "if the whole payout has come back and no copy of it stays paid, record that return by its request ID; then remove it from the file"

const (
	returnedAmountPath   = "RtrdIntrBkSttlmAmt"
	originalCreationPath = "OrgnlGrpInf/OrgnlCreDtTm"
	// maxDetailSize bounds the text of an element that repeats.
	maxDetailSize = 4096
)

// The elements of a TxInf that must agree with the original payment, in the order in which they are checked.
var (
	returnAmountPaths  = [...]string{returnedAmountPath, "RtrdInstdAmt", "OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt", "OrgnlTxRef/Amt/InstdAmt"}
	returnAccountPaths = [...]string{
		"OrgnlTxRef/CdtrAcct/Id/IBAN", "OrgnlTxRef/CdtrAcct/Id/Othr/Id", "OrgnlTxRef/DbtrAcct/Id/IBAN", "OrgnlTxRef/DbtrAcct/Id/Othr/Id",
		// RtrChain has the parties of the return itself, whose creditor is the original debtor.
		"RtrChain/DbtrAcct/Id/IBAN", "RtrChain/DbtrAcct/Id/Othr/Id", "RtrChain/CdtrAcct/Id/IBAN", "RtrChain/CdtrAcct/Id/Othr/Id",
	}
)

// Return is one transaction of a payment return.
type Return struct {
	// InstructionID and EndToEndID are those of the original payment. Either may be empty, and NotProvided is read as empty.
	InstructionID, EndToEndID string
	// Line is that on which the transaction starts.
	Line int

	// amounts follows returnAmountPaths, and has a result of parseDecimal, a space and the currency.
	amounts [len(returnAmountPaths)]string
	// accounts follows returnAccountPaths.
	accounts [len(returnAccountPaths)]string
	// details has each of returnDetails that the transaction quotes.
	details []quotedDetail
}

type quotedDetail struct{ path, text string }

// ParseTransfer returns the beneficiary's account and the amount, which a return without the payout's InstrId must have.
func (r *Return) ParseTransfer() (account string, amount receipt.Amount, err error) {
	for i, stated := range r.accounts {
		if isBeneficiaryAccount(i) {
			account = cmp.Or(account, scheme.NormalizeAccount(stated))
		}
	}
	if account == "" {
		return "", amount, errors.New("TxInf has neither an OrgnlInstrId of this ledger nor the beneficiary's account, so it may return another payment with the same OrgnlEndToEndId; " + ManualReturnHint)
	}
	decimal, code, _ := strings.Cut(r.amounts[0], " ")
	currency, err := receipt.ParseCurrency(code)
	if err == nil {
		amount, err = receipt.ParseAmount(decimal, currency)
	}
	if err != nil {
		return "", amount, fmt.Errorf("%s: %w", returnedAmountPath, err)
	}
	return account, amount, nil
}

// isBeneficiaryAccount takes an index of returnAccountPaths.
func isBeneficiaryAccount(index int) bool { return index%4 < 2 }

// CheckPayout returns an error unless r returns the whole amount of payout, and names no other account.
func (r *Return) CheckPayout(payout *receipt.Payout) error {
	decimal, err := parseDecimal(payout.Amount.FormatDecimal())
	if err != nil {
		return err
	}
	for i, amount := range r.amounts {
		if amount != "" && amount != decimal+" "+payout.Amount.Currency.String() {
			return fmt.Errorf("%s is %.80q, but the payout has %s; only the return of a whole payout is recorded from a file", returnAmountPaths[i], amount, payout.Amount)
		}
	}
	for i, stated := range r.accounts {
		expected := payout.DebtorAccount
		if isBeneficiaryAccount(i) {
			expected = payout.Account
		}
		if actual := scheme.NormalizeAccount(stated); actual != "" && actual != expected {
			return fmt.Errorf("%s is %.64q, but the payout has %q", returnAccountPaths[i], actual, expected)
		}
	}
	return nil
}

func (r *Return) addElement(e element) error {
	switch string(e.path) {
	case "OrgnlInstrId":
		return setOnce(&r.InstructionID, e.path, e.text)
	case "OrgnlEndToEndId":
		return setOnce(&r.EndToEndID, e.path, e.text)
	}
	for i, path := range returnAmountPaths {
		if path == string(e.path) {
			decimal, err := parseDecimal(e.text)
			return cmp.Or(err, setOnce(&r.amounts[i], e.path, decimal+" "+e.currency))
		}
	}
	for i, path := range returnAccountPaths {
		if path == string(e.path) {
			return setOnce(&r.accounts[i], e.path, e.text)
		}
	}
	if _, isDetail := returnDetails[string(e.path)]; isDetail {
		return r.addDetail(string(e.path), e.text)
	}
	return nil
}

// addDetail joins the texts of an element that repeats, as the lines of a reference do.
func (r *Return) addDetail(path, text string) error {
	position := slices.IndexFunc(r.details, func(known quotedDetail) bool { return known.path == path })
	if position < 0 {
		r.details = append(r.details, quotedDetail{path, text})
		return nil
	}
	if r.details[position].text += " " + text; len(r.details[position].text) > maxDetailSize {
		return fmt.Errorf("the elements %s have more than %d bytes", path, maxDetailSize)
	}
	return nil
}

type returnReader struct {
	controlTotals
	statedTotal string
	// originalCreationTime applies to each transaction that has none of its own.
	originalCreationTime string
	current              Return
	visit                func(*Return)
}

// ReadReturns calls visit with each transaction of a pacs.004 document, which may be in an envelope. It returns nil only after
// a whole document whose control totals are right, so the caller must not act before that.
func ReadReturns(input io.Reader, visit func(*Return)) error {
	opened, err := openDocument(input, (*document).readEnvelopedRoot, returnTypes, "PmtRtr", "an ISO 20022 payment return, pacs.004")
	if err != nil {
		return err
	}
	r := returnReader{visit: visit}
	for {
		next, err := opened.readElement()
		if errors.Is(err, io.EOF) {
			return r.checkGroup()
		} else if err != nil {
			return err
		}
		if err := r.addElement(next); err != nil {
			return fmt.Errorf("line %d: %w", next.line, err)
		}
	}
}

func (r *returnReader) addElement(e element) error {
	switch string(e.path) {
	case "GrpHdr/NbOfTxs":
		return setOnce(&r.statedCount, e.path, e.text)
	case "GrpHdr/CtrlSum":
		return setOnce(&r.statedSum, e.path, e.text)
	case "GrpHdr/TtlRtrdIntrBkSttlmAmt":
		return setOnce(&r.statedTotal, e.path, e.text)
	case "OrgnlGrpInf/OrgnlMsgNmId", "TxInf/OrgnlGrpInf/OrgnlMsgNmId":
		// A direct debit often has the end-to-end ID and the amount of the payout that refunds it.
		if messageNameSyntax.MatchString(e.text) && !creditTransferNameSyntax.MatchString(e.text) {
			return fmt.Errorf("%s is %.40q, which is no customer's credit transfer, so it is not a payout that came back", e.path, e.text)
		}
	case originalCreationPath:
		return setOnce(&r.originalCreationTime, e.path, e.text)
	case "TxInf/RtrRsnInf/Rsn/Cd", "TxInf/RtrRsnInf/Rsn/Prtry", "TxInf/RtrRsnInf/AddtlInf",
		"OrgnlGrpInf/RtrRsnInf/Rsn/Cd", "OrgnlGrpInf/RtrRsnInf/Rsn/Prtry", "OrgnlGrpInf/RtrRsnInf/AddtlInf":
		if duplicateReasonSyntax.MatchString(e.text) {
			return fmt.Errorf("%s is %.105q, so the payment may have been made twice, and one copy may stay paid; %s", e.path, e.text, ManualReturnHint)
		}
	case "TxInf":
		return r.finishReturn(e.line)
	}
	if path, isInTransaction := bytes.CutPrefix(e.path, []byte("TxInf/")); isInTransaction && e.text != "" {
		e.path = path
		return r.current.addElement(e)
	}
	return nil
}

func (r *returnReader) finishReturn(line int) error {
	finished := r.current
	finished.Line, r.current = line, Return{}
	decimal, _, hasAmount := strings.Cut(finished.amounts[0], " ")
	if !hasAmount {
		return errors.New("TxInf lacks " + returnedAmountPath)
	}
	if strings.EqualFold(finished.EndToEndID, NotProvided) {
		finished.EndToEndID = ""
	}
	if r.originalCreationTime != "" && !slices.ContainsFunc(finished.details, func(known quotedDetail) bool { return known.path == originalCreationPath }) {
		finished.details = append(finished.details, quotedDetail{originalCreationPath, r.originalCreationTime})
	}
	r.addAmount(decimal)
	r.visit(&finished)
	return nil
}

func (r *returnReader) checkGroup() error {
	switch {
	case r.count == 0:
		return errors.New("file has no TxInf; the return of a whole message does not say which payouts came back")
	case r.statedCount == "":
		return errors.New("GrpHdr/NbOfTxs is missing")
	}
	return cmp.Or(r.checkTotals("GrpHdr"), r.checkSum("GrpHdr/TtlRtrdIntrBkSttlmAmt", r.statedTotal))
}
