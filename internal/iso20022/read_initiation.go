package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// maxUnsignedElements bounds the memory for the paths that a file invents.
const maxUnsignedElements = 1000

var (
	initiationTypes = regexp.MustCompile(`^pain\.001\.001\.0[39]$`)
	// dateSyntax matches an xs:date. Its time zone does not change the bank's day.
	dateSyntax = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:Z|[+-]\d\d:\d\d)?$`)
)

// UnsignedElement is a kind of element of which no payout has the value.
type UnsignedElement struct {
	// Path starts below PmtInf or CdtTrfTxInf, or else below the message.
	Path string
	// Value and Line are those of the first text in such an element.
	Value string
	Line  int
	// IsHarmless means that the element cannot change a payment.
	IsHarmless bool
}

// InitiationReader reads the transactions of a pain.001.001.03 or pain.001.001.09 document.
type InitiationReader struct {
	// UnsignedElements is complete once ReadTransfer has returned io.EOF.
	UnsignedElements []UnsignedElement

	document *document
	// isListed is keyed by an UnsignedElement without its Value and Line.
	isListed                   map[UnsignedElement]bool
	groupTotals, paymentTotals controlTotals
	// payment has the elements of the current PmtInf, and paymentMethod its PmtMtd.
	payment       Transfer
	paymentMethod string
	// transfer is the current transaction, or nil.
	transfer *Transfer
}

// NewInitiationReader reads the start of the document.
func NewInitiationReader(input io.Reader) (*InitiationReader, error) {
	opened, err := openDocument(input, (*document).readRoot, initiationTypes, "CstmrCdtTrfInitn", "ISO 20022 pain.001.001.03 or pain.001.001.09")
	if err != nil {
		return nil, err
	}
	return &InitiationReader{document: opened, isListed: map[UnsignedElement]bool{}}, nil
}

// ReadTransfer returns the next transaction. It returns io.EOF only after a whole document
// whose control totals are right. Reading cannot continue after an error.
func (r *InitiationReader) ReadTransfer() (*Transfer, error) {
	for {
		next, err := r.document.readElement()
		if errors.Is(err, io.EOF) {
			return nil, cmp.Or(r.checkGroup(), io.EOF)
		} else if err != nil {
			return nil, err
		}
		if string(next.path) == "PmtInf/CdtTrfTxInf" {
			return r.finishTransfer(next.line), nil
		}
		if err := r.addElement(next); err != nil {
			return nil, fmt.Errorf("line %d: %w", next.line, err)
		}
	}
}

func (r *InitiationReader) checkGroup() error {
	if r.groupTotals.statedCount == "" {
		return errors.New("GrpHdr/NbOfTxs is missing")
	}
	return r.groupTotals.checkTotals("GrpHdr")
}

func (r *InitiationReader) addElement(e element) error {
	switch string(e.path) {
	case "PmtInf":
		return r.finishPayment()
	case "GrpHdr/NbOfTxs":
		return setOnce(&r.groupTotals.statedCount, e.path, e.text)
	case "GrpHdr/CtrlSum":
		return setOnce(&r.groupTotals.statedSum, e.path, e.text)
	case "PmtInf/NbOfTxs":
		return setOnce(&r.paymentTotals.statedCount, e.path, e.text)
	case "PmtInf/CtrlSum":
		return setOnce(&r.paymentTotals.statedSum, e.path, e.text)
	case "PmtInf/PmtMtd":
		return setOnce(&r.paymentMethod, e.path, e.text)
	}
	if e.text == "" {
		return nil
	}
	var target *Transfer
	if path, isInTransaction := bytes.CutPrefix(e.path, []byte("PmtInf/CdtTrfTxInf/")); isInTransaction {
		e.path, target = path, r.getTransfer()
	} else if path, isInPayment := bytes.CutPrefix(e.path, []byte("PmtInf/")); isInPayment && r.paymentTotals.count > 0 {
		return fmt.Errorf("%s follows a transaction, but must precede those of its PmtInf", e.path)
	} else if isInPayment {
		e.path, target = path, &r.payment
	}
	if target != nil && string(e.path) == "DbtrAgt/FinInstnId/PstlAdr/Ctry" {
		target.debtorBankCountry = e.text
	} else if target != nil && string(e.path) == "CdtrAgt/FinInstnId/PstlAdr/Ctry" {
		target.creditorBankCountry = e.text
	}
	fields := fieldsByPath[string(e.path)]
	switch {
	case fields == nil || target == nil:
		return r.addUnsignedElement(e)
	case target == &r.payment:
		return target.setField(fields, e)
	}
	target.Err = cmp.Or(target.Err, target.setField(fields, e))
	return nil
}

func (r *InitiationReader) getTransfer() *Transfer {
	if r.transfer == nil {
		r.transfer = new(r.payment)
	}
	return r.transfer
}

// setField sets the first of fields that is empty, or else the last.
func (t *Transfer) setField(fields []field, e element) error {
	for len(fields) > 1 && *fields[0].getText(t) != "" {
		fields = fields[1:]
	}
	f := &fields[0]
	if f.hasValue != nil && !f.hasValue(e.text) {
		return fmt.Errorf("%s is %.64q, expected %s", e.path, e.text, f.description)
	}
	// A line that repeats the whole text adds nothing. The size check keeps the joining linear.
	if f.path == referencePath && t.Reference != "" && t.Reference != e.text {
		if len(t.Reference) > receipt.MaxInstructionSize {
			return fmt.Errorf("the lines of %s have more than %d bytes", e.path, receipt.MaxInstructionSize)
		}
		t.Reference += " " + e.text
		return nil
	}
	if f.path == amountPath {
		if err := setOnce(&t.Currency, e.path, e.currency); err != nil {
			return err
		}
	}
	return setOnce(f.getText(t), e.path, e.text)
}

// addUnsignedElement lists the outermost ancestor of e that is harmless or unknown.
func (r *InitiationReader) addUnsignedElement(e element) error {
	var kind UnsignedElement
	for end := 1; end <= len(e.path) && kind.Path == ""; end++ {
		if end < len(e.path) && e.path[end] != '/' {
			continue
		}
		values, isListed := harmlessElements[string(e.path[:end])]
		if isListed || !isKnownPath[string(e.path[:end])] || end == len(e.path) {
			kind = UnsignedElement{Path: string(e.path[:end]), IsHarmless: isListed && (values == nil || slices.Contains(values, e.text))}
		}
	}
	if r.isListed[kind] {
		return nil
	}
	if len(r.isListed) == maxUnsignedElements {
		return fmt.Errorf("file has more than %d kinds of element that are not signed", maxUnsignedElements)
	}
	r.isListed[kind] = true
	kind.Value, kind.Line = e.text, e.line
	r.UnsignedElements = append(r.UnsignedElements, kind)
	return nil
}

func (r *InitiationReader) finishPayment() error {
	// TRA differs from TRF only in that the debtor gets an advice.
	if r.paymentMethod != "TRF" && r.paymentMethod != "TRA" {
		return fmt.Errorf("PmtInf/PmtMtd is %.20q, expected TRF for credit transfers", r.paymentMethod)
	}
	err := r.paymentTotals.checkTotals("PmtInf")
	r.groupTotals.addTotals(&r.paymentTotals.totals)
	r.payment, r.paymentMethod, r.paymentTotals = Transfer{}, "", controlTotals{}
	return err
}

func (r *InitiationReader) finishTransfer(line int) *Transfer {
	t := r.getTransfer()
	r.transfer, t.Line = nil, line
	var amountErr error
	if t.Decimal, amountErr = parseDecimal(t.Decimal); amountErr != nil {
		amountErr = fmt.Errorf("%s: %w", amountPath, amountErr)
	}
	r.paymentTotals.addAmount(t.Decimal)
	t.Err = cmp.Or(t.Err, amountErr, t.completePayout())
	return t
}

// completePayout derives the fields that have no element of their own.
func (t *Transfer) completePayout() error {
	t.RequestID, t.Scheme = t.EndToEndID, scheme.General
	if t.ServiceLevel == scheme.SEPAServiceLevel {
		t.Scheme = scheme.SEPA
	}
	// The placeholder has the form of a BIC, so programs that must write one use it.
	for _, bic := range [...]*string{&t.ExecutingBank, &t.BIC} {
		if *bic == NotProvided {
			*bic = ""
		}
	}
	t.ExecutingBank = cmp.Or(t.ExecutingBank, t.DebtorBankCode)
	if isIBAN(t.DebtorAccount) {
		t.DebtorBankCode, t.DebtorClearingSystem = "", ""
	}
	if t.BankCode != "" && t.ClearingSystem == "" && isIBAN(t.Account) {
		t.BankCode = "" // The IBAN names the bank.
	}
	if err := cmp.Or(inferClearingSystem(&t.DebtorClearingSystem, "DbtrAgt", t.DebtorBankCode, t.debtorBankCountry, t.ExecutingBank),
		inferClearingSystem(&t.ClearingSystem, "CdtrAgt", t.BankCode, t.creditorBankCountry, t.BIC)); err != nil {
		return err
	}
	if t.RequestID == "" || t.RequestID == NotProvided {
		return fmt.Errorf("PmtId/EndToEndId is %q, but it is the request ID, so each payout needs its own", t.RequestID)
	}
	if len(t.ExecutionDate) > len("YYYY-MM-DD") {
		t.ExecutionDate = dateSyntax.ReplaceAllString(t.ExecutionDate, "$1")
	}
	for _, account := range [...][2]string{{"DbtrAcct", t.debtorCurrency}, {"CdtrAcct", t.creditorCurrency}} {
		if account[1] != "" && account[1] != t.Currency {
			return fmt.Errorf("%s/Ccy is %.20q, but the amount is in %.20q, and no conversion is signed", account[0], account[1], t.Currency)
		}
	}
	if t.additionalReference == "" {
		return nil
	}
	return setOnce(&t.Reference, []byte("RmtInf/Strd/AddtlRmtInf"), t.additionalReference)
}

// inferClearingSystem sets an empty *system from the country of the bank that has code. The schema makes ClrSysId optional.
func inferClearingSystem(system *string, agent, code, country, bic string) error {
	if code == "" || *system != "" {
		return nil
	}
	*system = string(account.FindNationalSystem(country, bic))
	if *system == "" {
		return fmt.Errorf("%s/FinInstnId/ClrSysMmbId has the bank code %.40q without ClrSysId, and neither the bank's BIC nor its PstlAdr/Ctry tells its kind; export ClrSysId/Cd", agent, code)
	}
	return nil
}
