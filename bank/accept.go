package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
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
	// HistoryHash is what GetHistoryHash gave for LastBatch, from the same records. It reveals a backup that has
	// other batches, refusals or key lists under the same numbers. A LastBatch above 0 needs either the hash,
	// or the statement HasNoHistoryHash, which the journal records. The marks of FormatReturnMarks follow the hash.
	HistoryHash      string
	HasNoHistoryHash bool
	// UnbookedBatches states that the payment system has not booked these batches, and has discarded every copy
	// and export of them. The ledger then omits their void, returned and expired payouts for good, gives each a return, and lists an empty batch after them.
	// Without the statement, a call fails with ErrStoppedPayouts if a batch above LastBatch has such a payout.
	UnbookedBatches []int
	// Keys is optional, and is the bank's current key list. The run fails if the ledger has
	// another one, as a backup from before SetKeys does.
	Keys *KeyList
	// CorrectAccounts holds accounts that the bank can pay although they look damaged. Each is
	// compared byte for byte, and the statement applies only to this call.
	CorrectAccounts []string
	// ReportDecision is optional, and gets the decision on each line in input order.
	// The decisions hold only if Accept then returns no error.
	ReportDecision func(Decision)
	// EpochURLs are log URLs of current parties, for a ledger that knows none. They
	// are not trusted.
	EpochURLs []string
	// Timeout bounds one request to one party, and defaults to 5 seconds.
	Timeout time.Duration
	// AllowWithoutQuorum decides with the voids of earlier runs if the parties do not
	// prove the current ones. It risks paying a thief or a receipt of a fork, and the journal
	// records its use.
	AllowWithoutQuorum bool
	// HasNoUnknownReplacements states that no payout that Config.Paid gave as a request ID is a
	// replacement, except those whose receipts Accept has seen or sees in this call. The journal
	// keeps the statement. Without it, a call fails if its result would depend on such a payout.
	HasNoUnknownReplacements bool
}

func (o *AcceptOptions) getLogOptions() logclient.Options {
	return logclient.Options{EpochURLs: o.EpochURLs, Timeout: o.Timeout}
}

// Verdict classifies a line.
type Verdict int

// The verdicts.
const (
	// Accepted means that this call has added the payout to its batch.
	Accepted Verdict = iota + 1
	// AcceptedEarlier means that an earlier line, an earlier batch or the import has the payout. So does
	// a lost ledger's batch if a return with ReturnOptions.LogSize says so. The new batch then has and omits the payout.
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
	// IsReturned is true if the payout was accepted earlier and has a return since, so that it is not paid.
	IsReturned bool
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
	keys, err := l.loadCurrentKeys(options.Keys)
	if err != nil {
		return nil, err
	}
	a := &acceptance{report: options.ReportDecision, payments: map[indexKey]string{}, replacements: map[familyKey]string{}, revealedFamilies: map[string][]string{}}
	if a.logView, err = l.startRun(ctx, &options, &a.result); err != nil {
		return nil, err
	}
	defer a.closeLog()
	a.rules = rules{bankName: l.bankName, keys: keys, voids: l.voids, correctAccounts: options.CorrectAccounts}
	a.search = newReplacementSearch(a.logView)
	if a.batch, err = l.startBatch(); err != nil {
		return nil, err
	}
	err = receiptfile.InspectLines(ctx, a.verifier, receipts, a.inspectLine, a.decideLine)
	if err == nil {
		err = a.recordRevealedFamilies()
	}
	if err == nil && len(a.newNamespaces) > 0 {
		err = l.commitRecords(record{Namespaces: a.newNamespaces})
	}
	if err == nil && options.HasNoUnknownReplacements && a.search.isNeeded() {
		err = a.checkFileIntact()
	}
	if err == nil {
		err = a.search.checkFamilies(options.HasNoUnknownReplacements)
	}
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
	change := record{Listed: &listing{a.batch.Number, a.openedSize}}
	if len(a.omittedIDs) > 0 {
		change.Omitted = &omission{a.batch.Number, a.omittedIDs}
	}
	batch, err := l.commitBatch(a.batch, change)
	if err != nil {
		return nil, err
	}
	a.result.Batches = append(a.result.Batches, batch)
	a.result.IndexErr = l.updateIndex()
	return &a.result, nil
}

// startRun makes sure that the ledger is current, and sets result.Batches and result.QuorumErr.
func (l *Ledger) startRun(ctx context.Context, options *AcceptOptions, result *Result) (view *logView, err error) {
	if err := l.verifyBatches(options.LastBatch); err != nil {
		return nil, err
	}
	if err := l.recordLastBooked(options); err != nil {
		return nil, err
	}
	if err := l.commitChangedKeys(); err != nil {
		return nil, err
	}
	if err := l.updateIndex(); err != nil {
		return nil, err
	}
	var state *logclient.CurrentState
	if state, result.QuorumErr, err = l.updateTrust(ctx, options); err != nil {
		return nil, err
	}
	if view, err = l.openView(ctx, state, options.getLogOptions()); err != nil {
		return nil, err
	}
	if err = view.omitStoppedPayouts(options, l.computePosition(state)); err == nil {
		result.Batches, err = l.listBookableBatches(options.LastBatch)
	}
	// A batch that an earlier run has stated to be booked is not paid by this listing.
	unbooked, listed := l.batches[l.lastBooked-l.batches[0].Number+1:], &listing{l.lastBooked + 1, view.openedSize}
	if err == nil && slices.ContainsFunc(unbooked, func(batch batchInfo) bool { return batch.minReturnSize < listed.computeMinReturnSize(true) }) {
		err = l.commitRecords(record{Listed: listed})
	}
	if err != nil {
		view.closeLog()
		return nil, err
	}
	return view, nil
}

// acceptance is the state of one call of Accept.
type acceptance struct {
	*logView
	rules  rules
	report func(Decision)

	// The remaining fields belong to decideLine.
	batch  *batchWriter
	result Result
	// payments has the keyPayment of the canonical ID of each payout of batch. The value is the
	// payout's own spelling if that differs, and otherwise empty, which saves its memory.
	payments map[indexKey]string
	// replacements maps a family to the ID of its replacement in batch.
	replacements map[familyKey]string
	// omittedIDs has the payouts of batch whose returns precede their acceptance.
	omittedIDs []string
	// revealedFamilies is record.Replacements for the imported IDs whose family the ledger lacks.
	revealedFamilies map[string][]string
	search           *replacementSearch
	// newNamespaces is record.Namespaces for those that the log has first proven in this call.
	newNamespaces []string
	// invalidLine is the first line that is no authentic receipt, or 0.
	invalidLine int
}

// inspection is what the rules and the earlier batches say about a line.
type inspection struct {
	Decision
	payout *loggedPayout
	key    batchKey
	// isBareID means that the import has the line only as an ID. importedFirstID is then the payout that it replaces.
	isBareID        bool
	importedFirstID string
	// familyReason is the reason that other members of the family give to reject payout.
	familyReason error
	// soleTime and prefixChecks are set if there is no reason to reject payout so far.
	soleTime     time.Time
	prefixChecks []*prefixCheck
	// err means that the ledger or the log could not be read.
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
	result.RequestID, result.key = signed.RequestID, computeBatchKey(signed.RequestID)
	paid, err := a.findPayment(signed.RequestID, parseLogTime(&signed))
	if paid != nil && paid.isBareID {
		payout, _ := receipt.ParsePayout(signed.Message) // An opaque message replaces nothing.
		result.isBareID, result.importedFirstID = true, payout.Replaces
	}
	switch {
	case paid != nil && paid.reportLine != "":
		result.Reason = paid.newFamilyError()
		return result
	case paid != nil && !paid.isOnlyReturned:
		result.Verdict, result.Batch, result.Reason = AcceptedEarlier, paid.batch, nil
		result.IsReturned = a.ledger.isReturned(signed.RequestID)
		return result
	case err != nil || result.Reason != nil:
		result.err = err
		return result
	}
	if result.payout, result.Reason = parseLoggedPayout(&line.Receipt); result.Reason != nil {
		return result
	}
	result.payout.record, result.payout.isReturned = line.Receipt.BuildRecord(), a.ledger.isReturned(signed.RequestID)
	result.familyReason, result.err = a.checkLineFamily(result.payout, line.Receipt.Replaced)
	result.Reason = a.rules.checkPayout(result.payout, &line.Receipt, a.ledger.getTime())
	if result.Reason == nil && result.err == nil && result.payout.Replaces != "" && !result.payout.isReturned {
		result.Reason, result.err = a.checkSubmitter(result.payout, line.Receipt.Replaced)
	}
	if result.Reason == nil && result.familyReason == nil {
		result.soleTime, result.prefixChecks = getSoleTime(result.payout, &line.Receipt), a.startPrefixChecks(&line.Receipt)
	}
	return result
}

// decideLine runs in input order, and adds what the new batch says about the line.
func (a *acceptance) decideLine(line *receiptfile.Line, result *inspection) error {
	if result.err != nil {
		return result.err
	}
	if result.RequestID == "" {
		a.invalidLine = cmp.Or(a.invalidLine, result.Line)
	}
	if result.isBareID {
		a.search.addSeenID(result.RequestID)
	}
	if firstID := result.importedFirstID; firstID != "" && !slices.Contains(slices.Concat(a.ledger.importedReplacements[getFamilyKey(firstID)], a.revealedFamilies[firstID]), result.RequestID) {
		a.revealedFamilies[firstID] = append(a.revealedFamilies[firstID], result.RequestID)
	}
	if spelling, isInBatch := a.findInBatch(result.key); isInBatch && spelling == result.RequestID {
		result.Verdict, result.Batch, result.Reason = AcceptedEarlier, a.batch.Number, nil
		result.IsReturned = a.ledger.isReturned(spelling)
	}
	if result.Verdict == Rejected && result.payout != nil {
		if err := a.completeReason(result); err != nil {
			return err
		}
		// The rejection must name every paid member, and an import can have several.
		if firstID := result.payout.getFirstID(); result.familyReason != nil && len(a.ledger.importedReplacements[getFamilyKey(firstID)]) > 0 {
			if err := a.search.addFamily(firstID, &line.Receipt); err != nil {
				return err
			}
		}
	}
	switch {
	case result.Verdict == AcceptedEarlier:
		a.result.AcceptedEarlierCount++
	case result.Reason != nil:
		a.result.RejectedCount++
	case a.ledger.awaitsRefusals(result.payout):
		return fmt.Errorf("line %d: the refusal of payout %q has not finished, so repeat each refusal that has stopped, and any of a lost ledger, before this run",
			result.Line, slices.Min(slices.Collect(maps.Keys(a.ledger.hasPendingRefusal))))
	case a.batch.Count == MaxBatchPayouts || a.batch.Size > maxBatchSize:
		return fmt.Errorf("a batch holds at most %d payouts and 4 GiB; split the file", MaxBatchPayouts)
	default:
		if err := a.proveNamespace(result.payout.KeyID); err != nil {
			return fmt.Errorf("line %d: %w", result.Line, err)
		}
		if err := a.search.addFamily(result.payout.getFirstID(), &line.Receipt); err != nil {
			return err
		}
		if err := a.batch.writeLine(result.RequestID, result.payout.record); err != nil {
			return err
		}
		a.addToBatch(result.key, result.RequestID)
		if result.payout.Replaces != "" {
			a.replacements[result.payout.getFamilyKey()] = result.RequestID
		}
		if result.soleTime.After(a.batch.SoleTime) {
			a.batch.SoleTime = result.soleTime
		}
		if !result.soleTime.IsZero() && (a.batch.SoleStart.IsZero() || result.soleTime.Before(a.batch.SoleStart)) {
			a.batch.SoleStart = result.soleTime
		}
		if payBy := result.payout.PayBy; payBy != "" {
			a.batch.PayBy = min(payBy, cmp.Or(a.batch.PayBy, payBy))
		}
		result.Batch, result.IsReturned = a.batch.Number, result.payout.isReturned
		if result.IsReturned {
			// The line stays in the batch, so that the history hash covers the payout and the index has its family.
			a.omittedIDs, result.Verdict = append(a.omittedIDs, result.RequestID), AcceptedEarlier
			a.result.AcceptedEarlierCount++
		} else {
			result.Verdict = Accepted
			a.result.AcceptedCount++
		}
	}
	if a.report != nil {
		a.report(result.Decision)
	}
	return nil
}

// completeReason adds what the log and the family say to result.Reason. A rejection names
// the paid member even if it has another reason too.
func (a *acceptance) completeReason(result *inspection) error {
	for _, check := range result.prefixChecks {
		<-check.done
		if check.err != nil {
			return check.err
		}
		result.Reason = cmp.Or(result.Reason, check.reason)
	}
	familyReason := cmp.Or(a.checkBatch(result), result.familyReason)
	if result.Reason != nil && familyReason != nil {
		result.Reason = fmt.Errorf("%w; also, %w", result.Reason, familyReason)
	} else if familyReason != nil {
		result.Reason = familyReason
	}
	return nil
}

// batchKey is the canonical form of a request ID, and its key in acceptance.payments.
type batchKey struct {
	canonicalID string
	hash        indexKey
}

func computeBatchKey(requestID string) batchKey {
	canonicalID := receipt.CanonicalizeRequestID(requestID)
	return batchKey{canonicalID, computeKey(keyPayment, canonicalID)}
}

func (a *acceptance) addToBatch(key batchKey, requestID string) {
	if requestID == key.canonicalID {
		requestID = ""
	}
	a.payments[key.hash] = requestID
}

// findInBatch returns the spelling in which the new batch has the ID of key.
func (a *acceptance) findInBatch(key batchKey) (spelling string, isInBatch bool) {
	spelling, isInBatch = a.payments[key.hash]
	return cmp.Or(spelling, key.canonicalID), isInBatch
}

// checkBatch returns the reason to reject the line's payout that the members of its family in the new batch give.
func (a *acceptance) checkBatch(line *inspection) error {
	var members []*payment
	addMember := func(memberID string, isInBatch bool) {
		if isInBatch {
			members = append(members, &payment{requestID: memberID, batch: a.batch.Number})
		}
	}
	memberID, isInBatch := a.replacements[line.payout.getFamilyKey()]
	addMember(memberID, isInBatch)
	addMember(a.findInBatch(line.key))
	if line.payout.Replaces != "" {
		addMember(a.findInBatch(computeBatchKey(line.payout.Replaces)))
	}
	return cmp.Or(a.ledger.checkReturned(members), a.ledger.checkFollowsReturns(line.payout, members))
}

// checkFileIntact fails if the file may have lost a receipt on which AcceptOptions.HasNoUnknownReplacements relies.
func (a *acceptance) checkFileIntact() error {
	switch {
	case a.invalidLine > 0:
		return fmt.Errorf("line %d is no authentic receipt, and may be that of an imported replacement, so the statement is not recorded; correct or remove the line", a.invalidLine)
	case a.result.AcceptedCount+a.result.AcceptedEarlierCount+a.result.RejectedCount == 0:
		return errors.New("the file contains no receipt, so the statement is not recorded")
	}
	return nil
}

// recordRevealedFamilies adds a.revealedFamilies to the journal. It fails if the new batch has a
// member of one, which was accepted without that knowledge.
func (a *acceptance) recordRevealedFamilies() error {
	if len(a.revealedFamilies) == 0 {
		return nil
	}
	if err := a.ledger.commitRecords(record{Replacements: a.revealedFamilies}); err != nil {
		return err
	}
	for firstID, requestIDs := range a.revealedFamilies {
		if _, isInBatch := a.findInBatch(computeBatchKey(firstID)); isInBatch || a.replacements[getFamilyKey(firstID)] != "" {
			return fmt.Errorf("the import did not say that %q replaces %q, and the file has another member of that family; the ledger has now recorded it, so repeat the run", requestIDs[0], firstID)
		}
	}
	return nil
}
