package payoutfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// maxBatchLookups bounds the concurrent lookups of one batch.
const maxBatchLookups = 32

// checkRows refuses the rows that no bank could pay, or that replace another debt's payout, before they use up their IDs.
// It skips the rows that an earlier call has checked.
func (r *signingRun) checkRows(ctx context.Context, rows []*batchRow) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxBatchLookups)
	now := time.Now()
	for _, row := range rows {
		if row.isChecked || row.isAnswered() || !bytes.Contains(row.Message, []byte(`"pay_by":`)) && !receipt.IsReplacement(row.Message) {
			continue
		}
		payout, err := receipt.ParsePayout(row.Message)
		if err != nil {
			return errors.Join(err, lookups.Wait())
		}
		if dateErr := payout.CheckDate(now); dateErr != nil || payout.Replaces != "" {
			lookups.Go(func() error { return r.checkRow(ctx, row, &payout, dateErr) })
		}
	}
	return lookups.Wait()
}

// checkRow sets row.refusal or row.isChecked, unless it returns an error.
func (r *signingRun) checkRow(ctx context.Context, row *batchRow, payout *receipt.Payout, dateErr error) error {
	var reason error
	if dateErr != nil {
		reason = fmt.Errorf("%w, so no bank may pay the row, and it was not sent", dateErr)
	}
	if payout.Replaces != "" {
		first, err := r.options.Signer.GetReceipt(ctx, payout.Replaces)
		if problem := client.AsError(err); err != nil && (problem.IsRetryable() || problem.Code == client.CodeUnauthenticated) {
			return err
		}
		if err == nil {
			err = checkFirstPayout(first, payout)
		}
		row.replaced, row.replacedErr = first, nil
		if err != nil {
			row.replaced, row.replacedErr = nil, fmt.Errorf("replaces is %q: %w", payout.Replaces, err)
			reason = cmp.Or(reason, fmt.Errorf("replaces is %q, and the row was not sent: %w", payout.Replaces, err))
		} else {
			reason = cmp.Or(reason, applyAcceptedValues(checkSameDebt(first.Message, payout), payout.Replaces, r.options.AcceptedValues))
		}
	}
	if reason != nil {
		// A logged row is sent as any other, which compares its message.
		_, err := r.options.Signer.GetReceipt(ctx, row.RequestID)
		switch problem := client.AsError(err); {
		case err == nil, problem.Code == client.CodeArchived:
		case problem.Code == client.CodeNotFound:
			row.refusal = client.Errorf(client.CodeInvalidRequest, "%v", reason)
			return nil
		case problem.Code == client.CodeCancelled, problem.Code == client.CodeForbidden:
			row.refusal = problem
			return nil
		default:
			return err
		}
	}
	row.isChecked = true
	return nil
}

// getReplacedError returns nil only if each replacement's receipt has the field replaced.
func (r *signingRun) getReplacedError() error {
	if r.withoutReplaced.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d replacements are signed and their receipts are saved, but without the field replaced, which a bank needs; "+
		"if the first payout is archived, add its receipt to that line of the output as the field replaced, and run the same command again\n%w", r.withoutReplaced.Count, &r.withoutReplaced)
}

// checkFirstPayout returns an error if every bank would reject replacement.
func checkFirstPayout(signed *receipt.Receipt, replacement *receipt.Payout) error {
	first, err := receipt.ParsePayout(signed.Message)
	if err != nil {
		return err
	}
	if first.ExecutingBank != "" && replacement.ExecutingBank != "" && !first.NamesBank(replacement.ExecutingBank) {
		return fmt.Errorf("the first payout has executing_bank %.64q, and only that bank knows whether it is paid", first.ExecutingBank)
	}
	return replacement.CheckReplaces(&first)
}

// checkSameDebt returns an error if nothing relates replacement to the first payout. A bank pays one
// member of a family, so a mistyped replaces leaves one of two debts unpaid, and can pay the other twice.
func checkSameDebt(firstMessage []byte, replacement *receipt.Payout) error {
	first, err := receipt.ParsePayout(NormalizeMessage(firstMessage))
	if err != nil {
		return err
	}
	// Amount and reference identify no debt: many rows of a payroll share both.
	if isSimilarText(first.Account, replacement.Account) || foldName(first.Beneficiary) == foldName(replacement.Beneficiary) {
		return nil
	}
	return fmt.Errorf("replaces is %q, and the row was not sent: that payout has beneficiary %.64q and account %.64q, so it may belong to another debt", replacement.Replaces, first.Beneficiary, first.Account)
}
