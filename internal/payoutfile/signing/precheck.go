package signing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/payoutfile/lint"
	"github.com/purlane/custody/receipt"
)

// maxBatchLookups bounds the concurrent lookups of one batch.
const maxBatchLookups = 32

// minContainedLength is the least length at which an account counts as part of another.
const minContainedLength = 4

// checkRows refuses the rows that no bank could pay, or that replace another debt's payout, before they use up their IDs.
// It skips the rows that an earlier call has checked. It returns the rows that may be sent, even if the lookup of another has failed.
func (r *signingRun) checkRows(ctx context.Context, rows []*batchRow) (sendable []*batchRow, err error) {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxBatchLookups)
	if r.isApprovalRequest {
		lookups.SetLimit(maxBatchLookups * maxPendingBatches) // It has one batch at a time.
	}
	now, needsLookup := time.Now(), make([]bool, len(rows))
	for i, row := range rows {
		if row.isChecked || row.isAnswered() || !r.looksUpEveryRow() && !bytes.Contains(row.Message, []byte(`"pay_by":`)) && !receipt.IsReplacement(row.Message) {
			continue
		}
		payout, err := receipt.ParseRecord(row.Message)
		if err != nil {
			return nil, errors.Join(err, lookups.Wait())
		}
		if dateErr := payout.CheckDate(now); dateErr != nil || payout.Replaces != "" || r.looksUpEveryRow() {
			needsLookup[i] = true
			lookups.Go(func() error { return r.checkRow(ctx, row, &payout, dateErr) })
		}
	}
	err = lookups.Wait()
	for i, row := range rows {
		if !row.isAnswered() && (row.isChecked || !needsLookup[i]) {
			sendable = append(sendable, row)
		}
	}
	return sendable, err
}

func (r *signingRun) looksUpEveryRow() bool { return r.isLookupOnly || r.isApprovalRequest }

// checkRow sets row.refusal or row.isChecked, unless it returns an error.
func (r *signingRun) checkRow(ctx context.Context, row *batchRow, payout *receipt.Payout, dateErr error) error {
	var reason error
	if dateErr != nil {
		reason = fmt.Errorf("%w, so no bank may pay the row, and it was not sent", dateErr)
	}
	if payout.Replaces != "" {
		first, err := r.findFirstPayout(ctx, payout.Replaces)
		if problem := client.AsError(err); err != nil && (problem.IsRetryable() || problem.Code == client.CodeUnauthenticated) {
			return err
		}
		if err == nil {
			err = payout.CheckReplacesMessage(first.Message)
		}
		row.replaced, row.replacedErr = first, nil
		switch {
		case r.isApprovalRequest && err != nil && client.AsError(err).Code == client.CodeArchived:
			// Only the run that signs has the earlier output, and it makes these checks.
		case err != nil:
			row.replaced, row.replacedErr = nil, fmt.Errorf("replaces is %q: %w", payout.Replaces, err)
			reason = cmp.Or(reason, fmt.Errorf("replaces is %q, and the row was not sent: %w", payout.Replaces, err))
		case !slices.Contains(r.options.AcceptedValues, payout.Replaces):
			debtReason := checkSameDebt(first.Message, payout)
			if receipt.IsPrivate(first.Message) {
				if debtReason, err = r.checkSameInstruction(ctx, first, payout); err != nil {
					return err
				}
			}
			reason = cmp.Or(reason, r.options.ApplyAcceptedValues(debtReason, payout.Replaces))
		}
	}
	if reason != nil || r.looksUpEveryRow() {
		// A logged row is sent as any other, which compares its message.
		logged, err := row.prefetched.Unpack()
		if row.prefetched == (client.Result{}) {
			logged, err = r.options.Signer.GetReceipt(ctx, row.RequestID)
		}
		if err != nil && client.AsError(err).Code == client.CodeArchived && payout.Scheme == "" {
			logged, err = r.compareArchivedMessage(ctx, row)
		}
		switch problem := client.AsError(err); {
		case err == nil && receipt.IsPrivate(logged.Message) && payout.Scheme == "":
			row.refusal = client.Errorf(client.CodeRequestIDConflict, "request_id is logged with a private payout, which may be this one; "+
				"the row has no scheme, so it was not sent, which would have shown its payee to the parties")
			return nil
		case err == nil && r.isApprovalRequest && !mayBeReceiptOf(&row.Row, logged):
			row.refusal = client.Errorf(client.CodeRequestIDConflict, "request_id is logged with another payout")
			return nil
		case err == nil, problem.Code == client.CodeArchived && payout.Scheme != "":
		case reason == nil && r.isApprovalRequest && (problem.Code == client.CodeNotFound || problem.Code == client.CodeForbidden):
			// A token that may not read receipts can still get the row signed.
		case problem.Code == client.CodeNotFound && r.isLookupOnly:
			row.isUnlogged = true
			return nil
		case problem.Code == client.CodeNotFound:
			row.refusal = client.Errorf(client.CodeInvalidRequest, "%v", reason)
			return nil
		case problem.Code == client.CodeCancelled, problem.Code == client.CodeForbidden, problem.Code == client.CodeRequestIDConflict:
			row.refusal = problem
			return nil
		default:
			return err
		}
	}
	row.isChecked = true
	return nil
}

// compareArchivedMessage returns the receipt of row if its archived ID is logged with its message. Any other message may be that of a private
// payout, whose payee a signing call would show to the parties. A cancellation sends them no message that they have not logged.
func (r *signingRun) compareArchivedMessage(ctx context.Context, row *batchRow) (*receipt.Receipt, error) {
	result, err := r.options.Signer.CancelRequest(ctx, row.Request)
	switch problem := client.AsError(err); {
	case err == nil && result.Receipt == nil:
		return nil, errors.New("the gateway reports request_id both as archived and as cancelled")
	case err != nil && (problem.Code == client.CodeForbidden || problem.Code == client.CodeRequestIDConflict):
		return nil, client.Errorf(problem.Code, "request_id is logged with an archived message, which may be a private payout; "+
			"the row has no scheme, so it was not sent, which would have shown its payee to the parties; the comparison through the route cancel gave: %s", problem.Detail)
	}
	return result.Receipt, err
}

// findFirstPayout takes the receipt of an archived payout from the output of an earlier run, or from its withheld receipts.
func (r *signingRun) findFirstPayout(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	first, lookupErr := r.options.Signer.GetReceipt(ctx, requestID)
	if lookupErr == nil || client.AsError(lookupErr).Code != client.CodeArchived || r.output == nil {
		return first, lookupErr
	}
	saved, err := r.output.findOldReceipt(requestID)
	if withheld := r.withheld[requestID]; err == nil && saved == nil && withheld != nil {
		// checkWithheldLogs covers this receipt only if it has a row.
		if r.options.Verifier == nil {
			return nil, fmt.Errorf("%w; set --policy to verify the withheld receipt of that payout", lookupErr)
		}
		if err := r.options.Verifier.Verify(withheld); err != nil {
			return nil, fmt.Errorf("%w; the withheld receipt of that payout is damaged or belongs to another log than --policy: %w", lookupErr, err)
		}
		saved = withheld
	} else if err != nil || saved == nil || r.output.verifyReceipts([]*receipt.Receipt{saved})[0] != nil {
		return nil, errors.Join(fmt.Errorf("%w; run the command again once the output has the receipt of that payout", lookupErr), err)
	}
	// A lookup has no instruction either.
	first = new(*saved)
	first.Instruction, first.InstructionSalt = nil, nil
	return first, nil
}

// getReplacedError returns nil only if each replacement's receipt has the field replaced.
func (r *signingRun) getReplacedError() error {
	if r.withoutReplaced.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d replacements are signed and their receipts are saved, but without the field replaced, which a bank needs; "+
		"if the first payout is archived, add its receipt to that line of the output as the field replaced, and run the same command again\n%w", r.withoutReplaced.Count, &r.withoutReplaced)
}

// checkSameDebt returns an error if nothing relates replacement to the first payout. A bank pays one
// member of a family, so a mistyped replaces leaves one of two debts unpaid, and can pay the other twice.
func checkSameDebt(firstMessage []byte, replacement *receipt.Payout) error {
	first, err := receipt.ParsePayout(payoutfile.NormalizeMessage(firstMessage))
	if err != nil {
		return err
	}
	// Amount and reference identify no debt: many rows of a payroll share both.
	if isSameAccount(first.Account, replacement.Account) || lint.FoldName(first.Beneficiary) == lint.FoldName(replacement.Beneficiary) {
		return nil
	}
	return fmt.Errorf("replaces is %q, and the row was not sent: that payout has beneficiary %.64q and account %.64q, so it may belong to another debt", replacement.Replaces, first.Beneficiary, first.Account)
}

// isSameAccount ignores letter case, symbols and leading zeros, and lets one account contain the other,
// as an IBAN contains a national account number.
func isSameAccount(a, b string) bool {
	a, b = strings.TrimLeft(lint.FoldName(a), "0"), strings.TrimLeft(lint.FoldName(b), "0")
	if len(a) > len(b) {
		a, b = b, a
	}
	return a != "" && a == b || len(a) >= minContainedLength && strings.Contains(b, a)
}
