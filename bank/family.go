package bank

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/receipt"
)

// payment is a payout that is in a batch or in the import, or was in a batch of a lost ledger.
type payment struct {
	requestID string
	// batch is 0 for the import.
	batch int
	// reportLine is set if this imported line may stand for requestID, but need not.
	reportLine string
	// isBareID means that the import has only an ID of the payout, which does not name its family.
	isBareID bool
	// isOnlyReturned means that the ledger has nothing of the payout but its return.
	isOnlyReturned bool
}

func (p *payment) newFamilyError() error {
	switch {
	case p.reportLine != "":
		return fmt.Errorf("request_id %q is a variant or a field of the imported line %q, so it may be paid; if it is not, record a return of it and have it replaced", p.requestID, p.reportLine)
	case p.batch == 0:
		return fmt.Errorf("payout %q of the same family was paid before this ledger began, and has no recorded return", p.requestID)
	}
	return fmt.Errorf("payout %q of the same family is accepted in batch %d, and has no recorded return", p.requestID, p.batch)
}

// findExactPayment returns nil unless a batch or the import has requestID in this spelling.
func (l *Ledger) findExactPayment(requestID string) (*payment, error) {
	at, isPaid, err := l.index.findLocation(computeKey(keyPayment, requestID))
	if err != nil || !isPaid {
		return nil, err
	}
	return &payment{requestID: requestID, batch: l.getBatchNumber(at.getBatch()), isBareID: at == bareIDLocation}, nil
}

// findPayment returns nil if the ledger has no payment of requestID, nor an imported line
// that may stand for it. loggedAt is zero if it is unknown.
func (v *logView) findPayment(requestID string, loggedAt time.Time) (*payment, error) {
	if paid, err := v.ledger.findExactPayment(requestID); paid != nil || err != nil {
		return paid, err
	}
	if v.ledger.isReturnedEarly[requestID] {
		return &payment{requestID: requestID, isOnlyReturned: true}, nil
	}
	// Any other return that the index lacks is that of a variant in the import.
	if v.ledger.isReturned(requestID) {
		return &payment{requestID: requestID, isBareID: true}, nil
	}
	line, isUncertain, err := v.findImportedLine(requestID, loggedAt)
	if line == "" || err != nil {
		return nil, err
	}
	if isUncertain || v.ledger.mayFollowPaidFile(loggedAt) {
		return &payment{requestID: requestID, reportLine: line, isBareID: true}, nil
	}
	return &payment{requestID: requestID, isBareID: true}, nil
}

// findImportedLine returns another line of the import that may stand for requestID, or "".
func (v *logView) findImportedLine(requestID string, loggedAt time.Time) (line string, isUncertain bool, err error) {
	if v.ledger.bareIDSize == 0 {
		return "", false, nil
	}
	if !v.ledger.followsFirstBatch(loggedAt) {
		line, isLogged, err := v.findVariant(requestID)
		if line != "" || err != nil {
			return line, isLogged || normalizeID(line) != normalizeID(requestID), err
		}
	}
	_, line, err = v.findOtherSpellings(requestID)
	return line, false, err
}

// mayFollowImport compares loggedAt with the local clock of Create, which cannot check that clock.
func (j *journal) mayFollowImport(loggedAt time.Time) bool {
	return loggedAt.After(j.batches[0].committedAt)
}

// mayFollowPaidFile is always true for a successor, which has the Config.Paid of a ledger of unknown age.
func (j *journal) mayFollowPaidFile(loggedAt time.Time) bool {
	return j.batches[0].Number > 0 || j.mayFollowImport(loggedAt)
}

// followsFirstBatch proves that loggedAt is after the import, since a run with a quorum checks its clock.
func (j *journal) followsFirstBatch(loggedAt time.Time) bool {
	return j.mayFollowImport(loggedAt) && !j.firstCheckedAt.IsZero() && loggedAt.After(j.firstCheckedAt)
}

// findPaidMembers returns the other members of payout's family that may lack a return, the replacements first.
func (v *logView) findPaidMembers(payout *loggedPayout) ([]*payment, error) {
	members, err := v.findPaidReplacements(payout.getFirstID())
	if err != nil {
		return nil, err
	}
	spellings, _, err := v.findOtherSpellings(payout.RequestID)
	if err != nil || payout.Replaces == "" {
		return append(members, spellings...), err
	}
	first, err := v.findPayment(payout.Replaces, payout.firstLogTime)
	if err != nil {
		return nil, err
	} else if first != nil {
		members = append(members, first)
	}
	firstSpellings, err := v.findPaidSpellings(payout.Replaces)
	return slices.Concat(members, spellings, firstSpellings), err
}

// findBatchedReplacements returns the latest accepted replacement of each spelling of firstID.
// Each other one was returned before a later one was accepted.
func (l *Ledger) findBatchedReplacements(firstID string) (members []*payment, err error) {
	spellings, err := l.listOtherSpellings(firstID)
	if err != nil {
		return nil, err
	}
	for _, spelling := range append(spellings, firstID) {
		at, isPaid, err := l.index.findLocation(computeKey(keyReplacement, spelling))
		if err != nil {
			return nil, err
		} else if !isPaid {
			continue
		}
		memberID, err := l.readRequestID(at)
		if err != nil {
			return nil, err
		}
		members = append(members, &payment{requestID: memberID, batch: l.getBatchNumber(at.getBatch())})
	}
	return members, nil
}

// findPaidReplacements adds the imported replacements to findBatchedReplacements.
func (v *logView) findPaidReplacements(firstID string) (members []*payment, err error) {
	if members, err = v.ledger.findBatchedReplacements(firstID); err != nil {
		return nil, err
	}
	for _, memberID := range v.ledger.importedReplacements[getFamilyKey(firstID)] {
		// The import may have only a variant of the member, which the rejection must then say.
		member, err := v.findPayment(memberID, time.Time{})
		if err != nil {
			return nil, err
		}
		members = append(members, cmp.Or(member, &payment{requestID: memberID}))
	}
	return members, nil
}

// checkLineFamily is checkFamily, unless replaced shows that payout names a replacement instead of its
// first payout. The rules reject such a payout, and a refusal of it says nothing about its debt.
func (v *logView) checkLineFamily(payout *loggedPayout, replaced *receipt.Receipt) (reason, err error) {
	if replaced == nil || replaced.RequestID != payout.Replaces {
		return v.checkFamily(payout)
	}
	named, parseErr := parseLoggedPayout(replaced)
	if parseErr != nil || named.Replaces == "" {
		return v.checkFamily(payout)
	}
	members, err := v.findPaidMembers(payout)
	if err != nil {
		return nil, err
	}
	realMembers, err := v.findPaidMembers(named)
	return v.ledger.checkReturned(append(members, realMembers...)), err
}

// checkFamily returns the reason to reject payout that its family's earlier payments, returns
// and refusal give. payout itself is not paid.
func (v *logView) checkFamily(payout *loggedPayout) (reason, err error) {
	members, err := v.findPaidMembers(payout)
	if err != nil {
		return nil, err
	}
	if reason := v.ledger.checkReturned(members); reason != nil {
		return reason, nil
	}
	// A paid member comes first, because an earlier version can have paid one spelling of a UUID and refused another.
	if refusedID := v.ledger.refusedIDs[payout.getFamilyKey()]; refusedID != "" {
		return fmt.Errorf("this bank has refused payout %q and its replacements, and never pays one", refusedID), nil
	}
	// A refused payout can name a replacement in `replaces`.
	if v.ledger.isRefused(getFamilyKey(payout.RequestID)) {
		return fmt.Errorf("this bank has refused request_id %q, but not its first payout %q, which needs another replacement", payout.RequestID, payout.Replaces), nil
	}
	return v.ledger.checkFollowsReturns(payout, members), nil
}

// checkFollowsReturns fails unless payout is a replacement that was logged after each return of members.
func (j *journal) checkFollowsReturns(payout *loggedPayout, members []*payment) error {
	for _, member := range members {
		if payout.Replaces == "" || !j.returnedAt[member.requestID].precedesPayout(payout) {
			return fmt.Errorf("payout was logged before the return of %q, and only a replacement that is logged after that is paid", member.requestID)
		}
	}
	return nil
}

// checkReturned returns an error that names each of members without a return. An import can have
// several, and the platform must learn whether any is its own.
func (j *journal) checkReturned(members []*payment) error {
	var reasons []string
	for _, member := range members {
		if !j.isReturned(member.requestID) {
			if reason := member.newFamilyError().Error(); !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; also, "))
}
