package payoutfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/payoutfile/lint"
)

// addObjection records err, unless it is nil or the user has accepted value.
func (v *validator) addObjection(r *checkedRow, f field, value string, err error) {
	if err = v.options.ApplyAcceptedValues(err, value); err != nil {
		r.objections = append(r.objections, v.newFieldError(&r.row, f, err))
	}
}

// findObjections makes the checks of a valid row that need no other row.
func (v *validator) findObjections(r *checkedRow) {
	payout := &r.payout
	isIDJudged := false
	for _, index := range v.profile.fields[fieldRequestID].columns {
		// A profile's prefix must not hide a damaged cell. A valid ID has no empty one.
		part, _ := normalizeText(strings.TrimFunc(r.cells[index].value, isPadding))
		err := lint.CheckRequestID(part)
		v.addObjection(r, fieldRequestID, part, err)
		isIDJudged = isIDJudged || err != nil
	}
	for _, objection := range lint.ListObjections(payout) {
		if f := fieldsByName[lint.FoldName(objection.Field)]; f != fieldRequestID || !isIDJudged {
			v.addObjection(r, f, objection.Value, objection.Cause)
		}
	}
	if payout.Scheme != "" {
		v.checkInstruction(r)
	} else if payout.Account != "" {
		v.checkAccount(r)
	} else if lint.IsTotalsLabel(payout.Beneficiary) && !strings.Contains(strings.TrimPrefix(strings.ToLower(payout.Beneficiary), "grand "), " ") {
		v.addObjection(r, fieldBeneficiary, payout.Beneficiary, errTotalsRow)
	}
	v.addObjection(r, fieldBeneficiary, payout.Beneficiary, lint.CheckEncoding(payout.Beneficiary, true))
	v.addObjection(r, fieldReference, payout.Reference, lint.CheckEncoding(payout.Reference, false))
	v.addObjection(r, fieldExecutingBank, payout.ExecutingBank, cmp.Or(lint.CheckEncoding(payout.ExecutingBank, true), account.CheckBankName(payout.ExecutingBank)))
	v.addObjection(r, fieldRequestID, r.getFirstCell(), lint.CheckFirstCell(r.getFirstCell()))
	v.checkPaddedAmount(r)
}

// getFirstCell returns "" for JSON Lines, and for a cell in quotes.
func (r *row) getFirstCell() string {
	if len(r.record) == 0 || r.record[0].isQuoted {
		return ""
	}
	return r.record[0].text
}

// checkAccount also requires a national account to contain each bank code of its row, in its proper form.
func (v *validator) checkAccount(r *checkedRow) {
	if account.IsIBAN(r.payout.Account) {
		return
	}
	err := account.Check(r.payout.Account, r.payout.Amount.Currency)
	if err != nil {
		err = fmt.Errorf("%w; a bank rejects it too, unless the bank passes it to --accept-account", err)
	}
	for _, c := range r.cells {
		isPart := c.value != "" && slices.Contains(c.column.fields, fieldAccount)
		if isPart && c.column.hasAccounts && !v.profile.fields[fieldAccount].isOneColumn() {
			err = cmp.Or(err, account.Check(c.value, r.payout.Amount.Currency)) // A bank code must not supply its only digits.
		}
		if c.value == "" || !c.column.hasBankCodes {
			continue
		}
		if !isPart && (len(c.column.fields) > 0 || strings.Trim(c.value, "0-") == "" || account.IsPlaceholder(c.value)) {
			continue
		}
		if !isPart && !account.HasBankCode(r.payout.Account, c.value) {
			r.objections = append(r.objections, &RowError{Line: r.line, Column: c.column.position, Field: c.column.name,
				Cause: fmt.Errorf("the bank code %.40q would not be signed, and the account %.40q means nothing without it; join both with --profile", c.value, r.payout.Account)})
		}
		err = cmp.Or(err, account.CheckBankCode(lint.FindClearingSystem(c.column.foldedName, r.payout.Amount.Currency), c.value))
	}
	v.addObjection(r, fieldAccount, r.payout.Account, err)
}

// addSamples collects what findColumnObjections and addDraft need.
func (v *validator) addSamples(r *checkedRow) {
	for _, c := range r.cells {
		if c.value == "" || !c.column.isUnexplained() && (c.column.index != int(fieldAccount) || c.column.valueCount > 0) {
			continue
		}
		c.column.addSample(c.value)
		if number := r.payout.Account; !c.column.mayCompleteAccount && number != "" && strings.Trim(number, digits+".-") == "" {
			c.column.mayCompleteAccount = c.column.hasBankCodes || lint.MayBeBankCode(c.value)
		}
	}
}

// addObjections makes the checks of a valid row that depend on earlier ones. earlier is the result of spool.addRow.
func (v *validator) addObjections(r *checkedRow, earlier *Row) {
	id := r.payout.RequestID
	if earlier != nil && earlier.RequestID != id {
		err := fmt.Errorf("lines %d and %d have one UUID in two spellings, %q and %q; keep one row if they are one payout, and otherwise give each its own ID", earlier.Line, r.line, earlier.RequestID, id)
		r.objections = append(r.objections, v.newFieldError(&r.row, fieldRequestID, err))
	} else if earlier != nil && r.problems == nil && earlier.unsignedHash != r.unsignedHash {
		v.addObjection(r, fieldRequestID, id, fmt.Errorf("%q is also on line %d, and the rows differ in a column that is not signed, so only one of them would be paid; give each payout its own ID", id, earlier.Line))
	}
	v.checkLineEnd(r)
	v.previousBank = r.payout.ExecutingBank
	// A number such as #1001 is no comment if every row has the sign.
	v.firstRow = cmp.Or(v.firstRow, r)
	for _, pair := range [...][2]string{{v.firstRow.payout.RequestID, id}, {v.firstRow.getFirstCell(), r.getFirstCell()}} {
		if lint.IsOrderNumber(pair[0]) != lint.IsOrderNumber(pair[1]) && r.objections == nil {
			err := fmt.Errorf(`only one of %.40q on line %d and %.40q starts with "#", so it looks like a comment; delete the row if it is not to be paid`, pair[0], v.firstRow.line, pair[1])
			v.addObjection(r, fieldRequestID, pair[slices.IndexFunc(pair[:], lint.IsOrderNumber)], err)
		}
	}
	v.nameTransaction(r)
	for _, objection := range r.objections {
		v.objections.AddError(objection)
	}
	if r.splitObjection != nil {
		v.splitObjections.AddError(r.splitObjection)
	}
}

// findColumnObjections names every column that is not understood. excludesRows means that one of them shows that
// some rows are no payouts, so that the file is no record of the intended payouts either.
func (v *validator) findColumnObjections() (excludesRows bool, err error) {
	for _, c := range v.columns {
		if !c.isUnexplained() {
			continue
		}
		verdict := lint.JudgeColumn(c.name, c.samples, c.valueCount == v.summary.RowCount)
		advice := "if it has no bearing on the payment, pass --ignore-column " + quoteArgument(c.name)
		switch {
		case verdict == lint.ColumnPasses:
			continue
		case c.foldedName == "scheme":
			// Read without its scheme, a logged row would be sent to the parties with its payee.
			verdict = lint.ColumnExcludesRows
			advice = "a scheme makes every row a private payout, so give each row one, from the first on, or pass --ignore-column " + quoteArgument(c.name)
		case findField(c.name) > int(fieldScheme) && !v.profile.isPrivate():
			advice = "only a private payout has this field, so add the column scheme to sign it; " + advice
		case verdict != lint.ColumnIsUnknown:
			advice = "it looks like a field, a status or a unit, so a profile must use it, or list its values that permit payment"
		case c.mayCompleteAccount:
			advice = "it looks like a bank code, without which the account means nothing, so a profile must join both"
		}
		excludesRows = excludesRows || verdict == lint.ColumnExcludesRows
		err = errors.Join(err, fmt.Errorf("column %.64q would not be signed, and has values such as %.200s; %s", c.name, cmp.Or(c.describeValues(), `""`), advice))
	}
	return excludesRows, err
}

// findFileObjections returns the objections to the rows and to the titles.
func (v *validator) findFileObjections() error {
	err := errors.Join(v.objections.GetError(), v.elementObjections.GetError(), v.checkTitles("a title", v.titles))
	if !v.hasSingleReading.Load() {
		err = errors.Join(err, v.splitObjections.GetError())
	}
	for _, c := range v.columns {
		if isAmount := slices.Contains(c.fields, fieldAmount); isAmount && strings.ContainsAny(c.name, "%‰") {
			err = errors.Join(err, v.options.ApplyAcceptedValues(fmt.Errorf("the amount's column %.64q may hold rates, not whole units of a currency", c.name), c.name))
		} else if isAmount {
			err = errors.Join(err, v.checkTitles("the name of the amount's column", []string{c.name}))
		}
	}
	return err
}

// checkTitles requires that titles name no unit, and mention either no currency or exactly those of the rows.
func (v *validator) checkTitles(subject string, titles []string) (err error) {
	var mentions, options []string
	for _, title := range titles {
		if slices.Contains(v.options.AcceptedValues, title) {
			continue
		}
		if unitErr := v.options.ApplyAcceptedValues(lint.CheckUnit(title), title); unitErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", subject, unitErr))
		} else if found := lint.FindMentions(title); len(found) > 0 {
			mentions, options = append(mentions, found...), append(options, "--accept-value="+quoteArgument(title))
		}
	}
	codes := v.summary.listCurrencies()
	slices.Sort(mentions)
	if mentions = slices.Compact(mentions); len(mentions) == 0 || len(codes) == 0 || lint.AreSameCurrencies(mentions, codes) {
		return err
	}
	return errors.Join(err, fmt.Errorf("the file is ambiguous: %s mentions the currencies %q, but the rows are in %s; if each amount is in its row's currency, pass %s",
		subject, mentions, strings.Join(codes, " and "), strings.Join(options, " ")))
}
