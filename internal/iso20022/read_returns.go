package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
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

const returnedAmountPath = "RtrdIntrBkSttlmAmt"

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
	// InstructionID and EndToEndID are those of the original payment. Either may be empty.
	InstructionID, EndToEndID string
	// Line is that on which the transaction starts.
	Line int

	// amounts follows returnAmountPaths, and has a result of parseDecimal, a space and the currency.
	amounts [len(returnAmountPaths)]string
	// accounts follows returnAccountPaths.
	accounts [len(returnAccountPaths)]string
}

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
	expectedAccounts := [...]string{payout.Account, payout.Account, payout.DebtorAccount, payout.DebtorAccount}
	for i, stated := range r.accounts {
		if actual, expected := scheme.NormalizeAccount(stated), expectedAccounts[i%len(expectedAccounts)]; actual != "" && actual != expected {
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
	return nil
}

type returnReader struct {
	controlTotals
	statedTotal string
	current     Return
	visit       func(*Return)
}

// ReadReturns calls visit with each transaction of a pacs.004 document. It returns nil only after
// a whole document whose control totals are right, so the caller must not act before that.
func ReadReturns(input io.Reader, visit func(*Return)) error {
	opened, err := openDocument(input, returnTypes, "PmtRtr", "an ISO 20022 payment return, pacs.004")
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
