package payoutfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/payoutfile/lint"
)

var (
	// splitNumberSyntax matches a number that continues after a comma, even if it is no valid amount.
	splitNumberSyntax = regexp.MustCompile(`^\D*\d+(\D\d{3})*,\d`)
	// threePartNumberSyntax matches the start of a date or a sort code, which continues no amount.
	threePartNumberSyntax = regexp.MustCompile(`^\d+[./-]\w+[./-]\d`)
	namePartSyntax        = regexp.MustCompile(`^\p{Lu}[\pL\pM .'-]*$`)
	// paddedGroupSyntax matches a number of a fixed width whose separator may group thousands.
	paddedGroupSyntax = regexp.MustCompile(`^[^\d.,]*(\. *)?0+\d{1,3}[.,]\d{3}\D*$`)
)

// findOtherReadings handles a row that ends with a separator, as its header does. Either the file's writer ends every
// line so, or it ends none, and an unquoted separator has split a value. A row that only the first case explains settles
// that for the file, since a split value would then give its row one cell too many.
func (v *validator) findOtherReadings(r *checkedRow) {
	if r.record == nil || len(r.record) == len(v.columns) || v.hasSingleReading.Load() {
		return
	}
	hasOtherReading := false
	// Once one other reading is known, only those matter that move another number or code into the amount or the currency.
	lastRelevantPosition := 0
	if position := v.getOnlyColumn(&r.row, fieldAmount).position; strings.ContainsAny(r.record[position].text, digits) {
		lastRelevantPosition = position
	}
	if position := v.getOnlyColumn(&r.row, fieldCurrency).position; len(r.record[position].text) == len("EUR") {
		lastRelevantPosition = max(lastRelevantPosition, position)
	}
	for i, c := range slices.Backward(v.columns) {
		left, right := r.record[i], r.record[i+1]
		if left.isQuoted || right.isQuoted || left.text == "" || right.text == "" || hasOtherReading && c.position > lastRelevantPosition && !slices.Contains(c.fields, fieldBeneficiary) {
			continue
		}
		joined := left.text + string(v.separator) + right.text
		record := slices.Delete(slices.Clone(r.record), i+1, i+2)
		isSplitAmount := slices.Contains(c.fields, fieldAmount) && splitNumberSyntax.MatchString(joined) && !threePartNumberSyntax.MatchString(right.text)
		if !isSplitAmount {
			record[i].text = joined
		}
		other := v.buildRow(r.line, record)
		payout, problems := v.parsePayout(&other, new(r.amounts))
		if problems != nil {
			continue
		}
		hasOtherReading = true
		var err error
		if (isSplitAmount || payout.Amount != r.payout.Amount) && len(v.options.ExpectedTotals) == 0 {
			err = fmt.Errorf("%.40q may be one value, which changes the amount; state the file's total with --expect-total", joined)
		} else if slices.Contains(c.fields, fieldBeneficiary) && v.separator == ',' && mayContinueName(right, r.record[1:len(v.columns)]) {
			if right.followsSpace {
				joined = left.text + ", " + right.text
			}
			err = v.options.ApplyAcceptedValues(fmt.Errorf("%.40q may be one beneficiary", joined), joined)
		}
		if err != nil && (r.splitObjection == nil || isSplitAmount) {
			r.splitObjection = &RowError{Line: r.line, Column: c.position, Cause: fmt.Errorf("the file is ambiguous, since each row has %d fields for %d column names: %w", len(r.record), len(v.columns), err)}
		}
	}
	if !hasOtherReading {
		v.hasSingleReading.Store(true)
	}
}

// mayContinueName is true for a cell after a space that the other cells lack, and for words such as the second of "Smith,John".
func mayContinueName(next recordCell, cells []recordCell) bool {
	return next.followsSpace && slices.ContainsFunc(cells, recordCell.lacksSpace) || namePartSyntax.MatchString(next.text)
}

// checkPaddedAmount objects to an amount such as 001,250, which the parser reads with a decimal comma.
func (v *validator) checkPaddedAmount(r *checkedRow) {
	for _, index := range v.profile.fields[fieldAmount].columns {
		text := r.cells[index].value
		if v.options.DecimalSeparator == "" && strings.IndexAny(text, digits) == strings.Index(text, "0") && paddedGroupSyntax.MatchString(text) && !r.amounts.isCanonical(text, r.payout.Amount.Currency) {
			v.addObjection(r, fieldAmount, text, fmt.Errorf("%q is ambiguous: its separator may group thousands, but is read as the start of a fraction; write it without the zeros that pad it", text))
		}
	}
}

// checkLineEnd objects to a last line that may have been cut inside a value whose start is valid too.
// A reference, or a beneficiary beside an account, does not decide who pays how much to whom.
func (v *validator) checkLineEnd(r *checkedRow) {
	if !r.isUnterminated || len(r.record) > len(v.columns) {
		return
	}
	last, value := v.columns[len(v.columns)-1], r.record[len(r.record)-1].text
	mayBeCut := func(f field) bool {
		switch bank := r.payout.ExecutingBank; f {
		case fieldAmount:
			return len(v.options.ExpectedTotals) == 0 // No other field changes a control total.
		case fieldReference:
			return false
		case fieldBeneficiary:
			return r.payout.Account == ""
		case fieldAccount:
			return !account.IsIBAN(r.payout.Account)
		case fieldScheme:
			return false // No scheme is the start of another.
		case fieldDebtorAccount:
			return !account.IsIBAN(r.payout.DebtorAccount)
		case fieldPayBy:
			_, longerErr := parseDate(value + "0")
			return value == "" || longerErr == nil
		case fieldExecutingBank:
			isBIC := account.CheckBankCode(account.BIC, bank) == nil && bank == strings.ToUpper(bank)
			return bank == "" || bank != v.previousBank && (!isBIC || strings.HasPrefix(v.previousBank, bank))
		default:
			return f != fieldCurrency
		}
	}
	mayLackValue := value == "" && len(last.fields) == 0 && !last.isIgnored && (last.index >= 0 || lint.MayBearOnPayment(last.name))
	if mayLackValue || slices.ContainsFunc(last.fields, mayBeCut) {
		err := fmt.Errorf("the last line has no line end, so %.40q is ambiguous: the file may have been cut inside it; if the file is whole, end the line or, for an amount, pass --expect-total", value)
		if err = v.options.ApplyAcceptedValues(err, cmp.Or(value, r.payout.RequestID)); err != nil {
			r.objections = append(r.objections, &RowError{Line: r.line, Column: last.position, Cause: err})
		}
	}
}
