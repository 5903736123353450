package iso20022

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

const (
	// maxSumDigits and maxNameLength are limits of the schema.
	maxSumDigits  = 18
	maxNameLength = 140
	// maxMessageIDSize leaves room for the number of a PmtInf in the schema's 35 characters.
	maxMessageIDSize = 25
	writeBufferSize  = 256 << 10
)

var bicSyntax = regexp.MustCompile(`^[A-Z\d]{4}[A-Z]{2}[A-Z\d]{2}([A-Z\d]{3})?$`)

// ErrNoPayouts means that there is nothing to write, since an initiation needs a transaction.
var ErrNoPayouts = errors.New("there is no payout, and pain.001 cannot express that")

// Initiation describes a document to write.
type Initiation struct {
	// MessageID has at most 25 characters.
	MessageID string
	// CreatedAt also gives the date for a payout without an execution date.
	CreatedAt time.Time
	// Bank is the debtors' agent and the initiating party: a BIC in upper case, or else a name.
	Bank string
	// VisitPayouts calls visit with each payout, which must be valid for its scheme and have an
	// EndToEndID, and with its InstrId. It runs twice, and must give the same payouts both times.
	VisitPayouts func(visit func(payout *receipt.Payout, instructionID string) error) error
}

// WriteInitiation writes a pain.001.001.09 document that has the payouts in their order. Consecutive
// ones share a PmtInf if they can. It writes nothing unless the first run of VisitPayouts succeeds.
func WriteInitiation(output io.Writer, initiation *Initiation) error {
	if len(initiation.MessageID) > maxMessageIDSize || utf8.RuneCountInString(initiation.Bank) > maxNameLength {
		return fmt.Errorf("message ID is %q and the bank is %q, expected at most %d and %d characters", initiation.MessageID, initiation.Bank, maxMessageIDSize, maxNameLength)
	}
	var payments []totals
	err := initiation.visitTransfers(func(t *Transfer, startsPayment bool) {
		if startsPayment {
			payments = append(payments, totals{})
		}
		payments[len(payments)-1].addAmount(t.Decimal)
	})
	if err != nil {
		return err
	}
	if len(payments) == 0 {
		return ErrNoPayouts
	}
	w := &elementWriter{output: bufio.NewWriterSize(output, writeBufferSize)}
	w.writeGroupHeader(initiation, payments)
	paymentCount := 0
	err = initiation.visitTransfers(func(t *Transfer, startsPayment bool) {
		if startsPayment && paymentCount < len(payments) {
			w.startPayment(fmt.Sprint(initiation.MessageID, "-", paymentCount+1), &payments[paymentCount], t)
			paymentCount++
		}
		w.writeText("<CdtTrfTxInf>")
		w.writeFields(transactionFields, t)
		w.writeText("</CdtTrfTxInf>\n")
	})
	if err != nil {
		return err
	}
	w.writeText("</PmtInf>\n</CstmrCdtTrfInitn>\n</Document>\n")
	return w.output.Flush()
}

func (i *Initiation) visitTransfers(visit func(t *Transfer, startsPayment bool)) error {
	var template Transfer
	// A name such as Barclays differs from a BIC only in its letter case.
	if bicSyntax.MatchString(i.Bank) && account.CheckBankCode(account.BIC, i.Bank) == nil {
		template.ExecutingBank = i.Bank
	} else {
		template.bankName = i.Bank
	}
	template.ExecutionDate = i.CreatedAt.UTC().Format(time.DateOnly)
	current, previous := new(Transfer), new(Transfer)
	return i.VisitPayouts(func(payout *receipt.Payout, instructionID string) error {
		current, previous = previous, current
		*current = template.buildTransfer(payout, instructionID)
		visit(current, !current.sharesPayment(previous))
		return nil
	})
}

// buildTransfer takes the bank and the default date from the template t.
func (t *Transfer) buildTransfer(payout *receipt.Payout, instructionID string) Transfer {
	built := Transfer{Payout: *payout, Decimal: payout.Amount.FormatDecimal(), Currency: payout.Amount.Currency.String(), instructionID: instructionID, bankName: t.bankName}
	built.ExecutingBank = t.ExecutingBank
	built.ExecutionDate = cmp.Or(payout.ExecutionDate, min(t.ExecutionDate, cmp.Or(payout.PayBy, t.ExecutionDate)))
	if payout.Scheme == scheme.SEPA {
		built.ServiceLevel, built.ChargeBearer = scheme.SEPAServiceLevel, scheme.SEPAChargeBearer
		if built.bankName != "" {
			built.bankName, built.otherBankID = "", NotProvided // SEPA identifies a bank only by its BIC.
		}
	}
	if payout.CreditorReference != "" {
		// Banks take either structured or unstructured remittance information, never both.
		built.Reference, built.additionalReference = "", payout.Reference
		if payout.Scheme == scheme.SEPA {
			built.CreditorReferenceType = scheme.SEPAReferenceType
		}
	}
	return built
}

// sharesPayment also requires one currency, as banks do.
func (t *Transfer) sharesPayment(other *Transfer) bool {
	for i := range paymentFields {
		if *paymentFields[i].getText(t) != *paymentFields[i].getText(other) {
			return false
		}
	}
	return t.Currency == other.Currency
}

// elementWriter writes values by their paths. Its output keeps the first error until Flush.
type elementWriter struct {
	output *bufio.Writer
	// parentPath names the open ancestors of the last value, each with a slash after it.
	parentPath string
	hasPayment bool
	escaped    bytes.Buffer
}

func (w *elementWriter) writeText(texts ...string) {
	for _, text := range texts {
		_, _ = w.output.WriteString(text)
	}
}

// openParents closes the elements that are no ancestors in parentPath, and opens the others.
func (w *elementWriter) openParents(parentPath string) {
	for !strings.HasPrefix(parentPath, w.parentPath) {
		start := strings.LastIndexByte(w.parentPath[:len(w.parentPath)-1], '/') + 1
		w.writeText("</", w.parentPath[start:len(w.parentPath)-1], ">")
		w.parentPath = w.parentPath[:start]
	}
	for name := range strings.SplitSeq(parentPath[len(w.parentPath):], "/") {
		if name != "" {
			w.writeText("<", name, ">")
		}
	}
	w.parentPath = parentPath
}

func (w *elementWriter) writeValue(path, attributes, value string) {
	nameStart := strings.LastIndexByte(path, '/') + 1
	w.openParents(path[:nameStart])
	w.writeText("<", path[nameStart:], attributes, ">")
	w.escaped.Reset()
	_ = xml.EscapeText(&w.escaped, []byte(value)) // A bytes.Buffer returns no error.
	_, _ = w.escaped.WriteTo(w.output)
	w.writeText("</", path[nameStart:], ">")
}

func (w *elementWriter) writeFields(fields []field, t *Transfer) {
	for i := range fields {
		f := &fields[i]
		switch value := *f.getText(t); {
		case value == "", f.hasValue != nil && !f.hasValue(value):
		case f.path == amountPath:
			w.writeValue(f.path, ` Ccy="`+t.Currency+`"`, value)
		default:
			w.writeValue(f.path, "", value)
		}
	}
	w.openParents("")
}

// writeTotals omits a sum that the schema cannot hold.
func (w *elementWriter) writeTotals(sum *totals) {
	w.writeValue("NbOfTxs", "", strconv.Itoa(sum.count))
	if text := sum.formatSum(); len(strings.ReplaceAll(text, ".", "")) <= maxSumDigits {
		w.writeValue("CtrlSum", "", text)
	}
}

func (w *elementWriter) writeGroupHeader(initiation *Initiation, payments []totals) {
	var group totals
	for i := range payments {
		group.addTotals(&payments[i])
	}
	w.writeText(xml.Header, `<Document xmlns="`, namespacePrefix, "pain.001.001.09\">\n<CstmrCdtTrfInitn>\n<GrpHdr>")
	w.writeValue("MsgId", "", initiation.MessageID)
	w.writeValue("CreDtTm", "", initiation.CreatedAt.UTC().Format(time.RFC3339))
	w.writeTotals(&group)
	w.writeValue("InitgPty/Nm", "", initiation.Bank)
	w.openParents("")
	w.writeText("</GrpHdr>\n")
}

func (w *elementWriter) startPayment(id string, sum *totals, first *Transfer) {
	if w.hasPayment {
		w.writeText("</PmtInf>\n")
	}
	w.hasPayment = true
	w.writeText("<PmtInf>")
	w.writeValue("PmtInfId", "", id)
	w.writeValue("PmtMtd", "", "TRF")
	w.writeTotals(sum)
	w.writeFields(paymentFields, first)
	w.writeText("\n")
}
