package payoutfile

import (
	"bytes"
	"slices"

	"github.com/purlane/custody/internal/payoutfile/lint"
)

// A user's records can have rows that a gateway has refused. The methods of this file implement ReadOptions.SkipInvalidRow.

// findRefusal returns why a gateway would refuse a private payout today, or nil. Such a row is refusable. An
// objection to the request ID does not count, since no correction with that ID removes it.
func (v *validator) findRefusal(r *checkedRow) *RowError {
	if violation := v.findViolation(r); violation != nil {
		return violation
	}
	for _, objection := range lint.ListObjections(&r.payout) {
		f := fieldsByName[lint.FoldName(objection.Field)]
		if err := v.options.ApplyAcceptedValues(objection.Cause, objection.Value); err != nil && f != fieldRequestID {
			return v.newFieldError(&r.row, f, err)
		}
	}
	return nil
}

// recoverRequestID parses the ID of a JSON object whose parsing has ended at a missing or mistyped member.
func (v *validator) recoverRequestID(r *checkedRow) {
	if v.options.SkipInvalidRow == nil || v.separator != 0 || r.cells == nil || r.problems == nil || r.payout.RequestID != "" {
		return
	}
	if requestID, err := v.parseField(&r.row, fieldRequestID); err == nil {
		r.payout.RequestID = requestID
	}
}

// canSkipRow reports whether r is for ReadOptions.SkipInvalidRow. It is not if the profile's requirements or an unsigned cell
// refuse it, since the file may then have another meaning. The totals of a pain.001 file cover all its transactions.
func (v *validator) canSkipRow(r *checkedRow) bool {
	if v.options.SkipInvalidRow == nil || v.isInitiation || r.problems == nil || r.message != nil || r.payout.RequestID == "" {
		return false
	}
	for index, expected := range v.profile.columns {
		if !expected.permitsValue(r.cells[index].value) {
			return false
		}
	}
	return !slices.ContainsFunc(r.problems, func(problem *RowError) bool { return problem.Field == fieldNames[fieldRequestID] })
}

// mayLackColumns reports whether a required member can be absent because all rows were refused. With an
// unknown member the file more likely needs a profile.
func (v *validator) mayLackColumns() bool {
	return v.options.SkipInvalidRow != nil && v.separator == 0 && !v.isInitiation && v.profile.isStandard &&
		v.problems.GetError() == nil && !slices.ContainsFunc(v.columns, (*column).isUnexplained)
}

// addRefusableRows skips each refusable row if another row has its ID and another message. It
// adds the others, because an earlier release, or a request with accept_values, may have signed them.
func (v *validator) addRefusableRows() error {
	messages, hasOtherMessage := map[string][]byte{}, map[string]bool{}
	for i := range v.refusableRows {
		r := &v.refusableRows[i]
		requestID := r.payout.RequestID
		valid, _, err := v.rows.findSlot(requestID)
		if err != nil {
			return err
		}
		if valid != nil && valid.RequestID == requestID || messages[requestID] != nil && !bytes.Equal(messages[requestID], r.message) {
			hasOtherMessage[requestID] = true
		}
		messages[requestID] = r.message
	}
	for i := range v.refusableRows {
		r := &v.refusableRows[i]
		if hasOtherMessage[r.payout.RequestID] {
			v.options.SkipInvalidRow(r.payout.RequestID, r.refusal)
			continue
		}
		if err := v.addPayout(r); err != nil {
			return err
		}
		v.summary.refusableIDs[r.payout.RequestID] = true
		for _, problem := range r.problems {
			v.problems.AddError(problem)
		}
	}
	return nil
}

// IsRefusable reports whether a gateway would refuse the row with requestID. It requires ReadOptions.SkipInvalidRow.
func (f *File) IsRefusable(requestID string) bool { return f.Summary.refusableIDs[requestID] }
