package payoutfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/purlane/custody/internal/iso20022"
)

// initiationReader makes a row of each transaction of a pain.001 file. Each field is a
// column, and so is each kind of element that is not signed.
type initiationReader struct {
	*layout
	transfers *iso20022.InitiationReader
}

func newInitiationReader(input io.Reader, l *layout) (readRow func() (row, error), err error) {
	transfers, err := iso20022.NewInitiationReader(input)
	switch {
	case err != nil:
		return nil, fmt.Errorf("file is XML or HTML, but no payout file: %w", err)
	case l.options.KeyID == "" && l.options.IsSigning:
		return nil, errors.New("a pain.001 file names no key, so pass --key")
	case l.options.KeyID == "":
		return nil, errors.New("a pain.001 file names no key, so pass --expected-key")
	case l.options.Profile != nil && l.options.IsSigning:
		return nil, errors.New("a pain.001 file has no columns, so it takes no --profile")
	}
	l.profile, l.isInitiation, l.options.DecimalSeparator = privateProfile, true, DecimalPoint
	for f := range fieldCount {
		l.columns = append(l.columns, &column{name: fieldNames[f], index: int(f), fields: []field{f}})
	}
	return (&initiationReader{l, transfers}).readRow, nil
}

func (r *initiationReader) readRow() (row, error) {
	t, err := r.transfers.ReadTransfer()
	if errors.Is(err, io.EOF) {
		r.addUnsignedElements()
	}
	if err != nil {
		return row{}, err
	}
	result := r.newRow(t.Line)
	values := [fieldCount]string{
		fieldRequestID: t.RequestID, fieldKeyID: r.options.KeyID, fieldAmount: t.Decimal, fieldCurrency: t.Currency, fieldBeneficiary: t.Beneficiary,
		fieldReference: t.Reference, fieldAccount: t.Account, fieldExecutingBank: cmp.Or(t.ExecutingBank, r.options.ExecutingBank),
	}
	for i, detail := range t.ListDetails() {
		values[fieldScheme+field(i)] = *detail
	}
	for f, value := range values {
		result.cells[f], result.size = cell{r.columns[f], value}, result.size+len(value)
	}
	if t.Err == nil && values[fieldExecutingBank] == "" {
		t.Err = errors.New("DbtrAgt has neither a BIC nor a bank code, so name the bank with --executing-bank")
	}
	if t.Err != nil {
		return result, &RowError{Line: t.Line, Cause: t.Err}
	}
	return result, nil
}

func (r *initiationReader) addUnsignedElements() {
	for _, element := range r.transfers.UnsignedElements {
		name := cleanText(element.Path)
		r.unsignedElements = append(r.unsignedElements, name)
		if !element.IsHarmless && !slices.Contains(r.options.IgnoredColumns, name) {
			r.elementObjections.AddError(&RowError{Line: element.Line, Cause: fmt.Errorf("the element %s would not be signed, and has values such as %.64q; "+
				"remove it or, if it has no bearing on the payment, pass --ignore-column %s", name, element.Value, quoteArgument(name))})
		}
	}
}

// nameTransaction adds the request ID to the errors of r, since all of a pain.001 file may be one line.
func (l *layout) nameTransaction(r *checkedRow) {
	if !l.isInitiation {
		return
	}
	for _, err := range slices.Concat(r.problems, r.objections) {
		err.EndToEndID = r.cells[fieldRequestID].value
	}
}
