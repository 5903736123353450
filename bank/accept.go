package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// MaxBatchPayouts bounds the payouts that one call of Accept accepts, and so its memory.
const MaxBatchPayouts = 10_000_000

// AcceptOptions configures Accept.
type AcceptOptions struct {
	// LastBatch is the last batch that the payment system has taken, or 0. It must
	// come from that system's own records: only it reveals a restored backup.
	LastBatch int
	// ReportDecision is optional, and gets the decision on each line in input order.
	// The decisions hold only if Accept then returns no error.
	ReportDecision func(Decision)
	// EpochURLs are log URLs of current parties, for a ledger that knows none. They
	// are not trusted.
	EpochURLs []string
	// Timeout bounds one request to one party, and defaults to 5 seconds.
	Timeout time.Duration
	// AllowWithoutQuorum decides with the voids of earlier runs if the parties do not
	// prove the current ones. It risks paying a thief, and the journal records its use.
	AllowWithoutQuorum bool
}

// Verdict classifies a line.
type Verdict int

// The verdicts.
const (
	// Accepted means that this call has added the payout to its batch.
	Accepted Verdict = iota + 1
	// AcceptedEarlier means that an earlier line, an earlier batch or the import has the payout.
	AcceptedEarlier
	// Rejected means that the payout is in no batch of this ledger.
	Rejected
)

// Decision is the outcome for one line.
type Decision struct {
	// Line counts from 1.
	Line int
	// RequestID is empty if the line is not an authentic receipt.
	RequestID string
	Verdict   Verdict
	// Batch has the payout. It is 0 for an imported or a rejected one.
	Batch int
	// Reason is set for a rejection.
	Reason error
}

// Result summarizes a call of Accept.
type Result struct {
	AcceptedCount, AcceptedEarlierCount, RejectedCount int
	// Batches lists all batches above AcceptOptions.LastBatch, in order.
	Batches []Batch
	// QuorumErr is the error that AcceptOptions.AllowWithoutQuorum overrode, or nil.
	QuorumErr error
	// IndexErr is a failure to update the index after the commit. The batches are
	// valid, and the next call repeats the update.
	IndexErr error
}

// Accept decides each line of receipts, and durably writes the payouts to pay, if any,
// to one new batch. After an error the batch is complete or absent, and repeating the
// call on a reopened ledger lists it or writes it.
func (l *Ledger) Accept(ctx context.Context, receipts io.Reader, options AcceptOptions) (*Result, error) {
	batches, err := l.ListBatches(options.LastBatch)
	if err != nil {
		return nil, err
	}
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	a := &acceptance{ledger: l, result: Result{Batches: batches}, report: options.ReportDecision, payments: map[indexKey]struct{}{}, replacements: map[string]string{}}
	policy, err := l.updateTrust(ctx, &options, &a.result)
	if err != nil {
		return nil, err
	}
	a.verifier, a.rules = receipt.NewVerifier(policy), rules{bankName: l.bankName, voids: l.voids}
	if a.rules.keys, err = ParseKeyList(strings.NewReader(l.keysText)); err != nil {
		return nil, fmt.Errorf("key list of the journal: %w", err)
	}
	if a.batch, err = newBatchWriter(l.getPendingPath(), l.getLastBatch()+1); err != nil {
		return nil, err
	}
	err = receiptfile.InspectLines(ctx, a.verifier, receipts, a.inspectLine, a.decideLine)
	if err == nil && a.batch.Count > 0 {
		err = a.batch.syncFile()
	}
	if err != nil {
		a.batch.removeFile()
		return nil, l.index.discardIfCorrupt(err)
	}
	if a.batch.Count == 0 {
		a.batch.removeFile()
		return &a.result, nil
	}
	if err := l.commitRecords(record{Batch: &a.batch.batchInfo}); err != nil {
		return nil, err
	}
	if err := l.publishBatch(); err != nil {
		l.err = fmt.Errorf("batch %d is committed, and the next run lists it: %w", a.batch.Number, err)
		return nil, l.err
	}
	a.result.Batches = append(a.result.Batches, l.describeBatch(a.batch.Number))
	a.result.IndexErr = l.updateIndex()
	return &a.result, nil
}

// acceptance is the state of one call of Accept.
type acceptance struct {
	ledger   *Ledger
	verifier *receipt.Verifier
	rules    rules
	report   func(Decision)

	// The remaining fields belong to decideLine.
	batch  *batchWriter
	result Result
	// payments has the keyPayment of each payout of batch.
	payments map[indexKey]struct{}
	// replacements maps a first payout's ID to that of its replacement in batch.
	replacements map[string]string
}

// inspection is what the rules and the earlier batches say about a line.
type inspection struct {
	Decision
	payout *loggedPayout
	key    indexKey
	// err means that the ledger could not be read.
	err error
}

// inspectLine runs concurrently, and changes nothing.
func (a *acceptance) inspectLine(line *receiptfile.Line) inspection {
	result := inspection{Decision: Decision{Line: line.Number, Verdict: Rejected, Reason: line.Err}}
	if line.Cancellation != nil {
		result.Reason = cmp.Or(line.Err, errors.New("a cancellation is not a payout"))
		return result
	}
	// Invalid evidence is a reason to reject, and so does not hide an earlier acceptance.
	signed := line.Receipt
	signed.Replaced = nil
	if line.Err != nil && (line.Receipt.Replaced == nil || a.verifier.Verify(&signed) != nil) {
		return result
	}
	result.RequestID, result.key = signed.RequestID, computeKey(keyPayment, signed.RequestID)
	at, isAccepted, err := a.ledger.index.findLocation(result.key)
	if err != nil || isAccepted {
		result.Verdict, result.Batch, result.Reason, result.err = AcceptedEarlier, at.getBatch(), nil, err
		return result
	}
	if result.Reason == nil {
		result.payout, result.Reason = parseLoggedPayout(&signed)
	}
	if result.Reason != nil {
		return result
	}
	result.Reason, result.err = a.checkFamily(result.payout)
	// A rejection names the paid member even if it has another reason too.
	if reason := a.rules.checkPayout(result.payout, &line.Receipt, a.ledger.getTime()); reason != nil && result.Reason != nil {
		result.Reason = fmt.Errorf("%w; also, %w", reason, result.Reason)
	} else if reason != nil {
		result.Reason = reason
	}
	return result
}

// checkFamily returns the reason to reject payout, if the earlier batches have another
// member of its family.
func (a *acceptance) checkFamily(payout *loggedPayout) (reason, err error) {
	memberIDs, batch, err := a.ledger.findPaidMembers(payout)
	if err != nil {
		return nil, err
	}
	for _, memberID := range memberIDs {
		returnedAt, isReturned := a.ledger.returnedAt[memberID]
		if !isReturned {
			return newFamilyError(memberID, batch), nil
		}
		if !payout.getLogTime().After(returnedAt) {
			reason = fmt.Errorf("no payout of this family is paid: %q was returned at %s, and only a replacement that is logged after that is paid", memberID, returnedAt.Format(time.RFC3339Nano))
		}
	}
	return reason, nil
}

// findPaidMembers returns the members of payout's family in the latest batch that has any.
// Each member of an earlier batch was returned. Only the import can have several.
func (l *Ledger) findPaidMembers(payout *loggedPayout) (memberIDs []string, batch int, err error) {
	firstID := cmp.Or(payout.Replaces, payout.RequestID)
	at, isPaid, err := l.index.findLocation(computeKey(keyReplacement, firstID))
	if err != nil {
		return nil, 0, err
	}
	if isPaid {
		memberID, err := l.readRequestID(at)
		return []string{memberID}, at.getBatch(), err
	}
	if payout.Replaces != "" {
		at, isPaid, err = l.index.findLocation(computeKey(keyPayment, firstID))
	}
	if at.getBatch() == 0 {
		memberIDs = slices.Clip(l.importedReplacements[firstID])
	}
	if isPaid {
		memberIDs = append(memberIDs, firstID)
	}
	return memberIDs, at.getBatch(), err
}

func newFamilyError(memberID string, batch int) error {
	if batch == 0 {
		return fmt.Errorf("payout %q of the same family was paid before this ledger began, and has no recorded return", memberID)
	}
	return fmt.Errorf("payout %q of the same family is accepted in batch %d, and has no recorded return", memberID, batch)
}

// decideLine runs in input order, and adds what the new batch says about the line.
func (a *acceptance) decideLine(line *receiptfile.Line, result *inspection) error {
	if result.err != nil {
		return result.err
	}
	if _, isInBatch := a.payments[result.key]; isInBatch {
		result.Verdict, result.Batch, result.Reason = AcceptedEarlier, a.batch.Number, nil
	}
	if result.Verdict == Rejected && result.Reason == nil {
		result.Reason = a.checkBatch(result.payout)
	}
	switch {
	case result.Verdict == AcceptedEarlier:
		a.result.AcceptedEarlierCount++
	case result.Reason != nil:
		a.result.RejectedCount++
	case a.batch.Count == MaxBatchPayouts || a.batch.Size > maxBatchSize:
		return fmt.Errorf("a batch holds at most %d payouts and 4 GiB; split the file", MaxBatchPayouts)
	default:
		if err := a.batch.writeLine(line.Receipt.Message); err != nil {
			return err
		}
		a.payments[result.key] = struct{}{}
		if result.payout.Replaces != "" {
			a.replacements[result.payout.Replaces] = result.RequestID
		}
		a.result.AcceptedCount++
		result.Verdict, result.Batch = Accepted, a.batch.Number
	}
	if a.report != nil {
		a.report(result.Decision)
	}
	return nil
}

// checkBatch returns an error if the new batch has a member of payout's family.
func (a *acceptance) checkBatch(payout *loggedPayout) error {
	if memberID, isInBatch := a.replacements[cmp.Or(payout.Replaces, payout.RequestID)]; isInBatch {
		return newFamilyError(memberID, a.batch.Number)
	}
	if payout.Replaces != "" {
		if _, isInBatch := a.payments[computeKey(keyPayment, payout.Replaces)]; isInBatch {
			return newFamilyError(payout.Replaces, a.batch.Number)
		}
	}
	return nil
}
