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

// payment is a payout that is in a batch or in the import.
type payment struct {
	requestID string
	// batch is 0 for the import.
	batch int
	// reportLine is set if this imported line may stand for requestID, but need not.
	reportLine string
	// isBareID means that the import has only an ID of the payout, which does not name its family.
	isBareID bool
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

// findPayment returns nil if the ledger has no payment of requestID. loggedAt is zero if it is unknown.
func (v *logView) findPayment(requestID string, loggedAt time.Time) (*payment, error) {
	at, isPaid, err := v.ledger.index.findLocation(computeKey(keyPayment, requestID))
	if err != nil {
		return nil, err
	}
	// A return that the index lacks is that of a variant in the import.
	if _, isReturned := v.ledger.returnedAt[requestID]; isPaid || isReturned {
		return &payment{requestID: requestID, batch: v.ledger.getBatchNumber(at.getBatch()), isBareID: at == bareIDLocation}, nil
	}
	if v.ledger.followsFirstBatch(loggedAt) {
		return nil, nil
	}
	line, isLogged, err := v.findVariant(requestID)
	if line == "" || err != nil {
		return nil, err
	}
	if isLogged || v.ledger.mayFollowPaidFile(loggedAt) || normalizeID(line) != normalizeID(requestID) {
		return &payment{requestID: requestID, reportLine: line, isBareID: true}, nil
	}
	return &payment{requestID: requestID, isBareID: true}, nil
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

// findPaidMembers returns the members of payout's family that may lack a return, the latest
// replacement first. Each other replacement was returned before that one was accepted.
func (v *logView) findPaidMembers(payout *loggedPayout) (members []*payment, err error) {
	at, isPaid, err := v.ledger.index.findLocation(computeKey(keyReplacement, payout.getFirstID()))
	if err != nil {
		return nil, err
	}
	if isPaid {
		memberID, err := v.ledger.readRequestID(at)
		if err != nil {
			return nil, err
		}
		members = append(members, &payment{requestID: memberID, batch: v.ledger.getBatchNumber(at.getBatch())})
	}
	for _, memberID := range v.ledger.importedReplacements[payout.getFirstID()] {
		// The import may have only a variant of the member, which the rejection must then say.
		member, err := v.findPayment(memberID, time.Time{})
		if err != nil {
			return nil, err
		}
		members = append(members, cmp.Or(member, &payment{requestID: memberID}))
	}
	if payout.Replaces == "" {
		return members, nil
	}
	first, err := v.findPayment(payout.Replaces, payout.firstLogTime)
	if first != nil {
		members = append(members, first)
	}
	return members, err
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
	if v.ledger.isRefused[payout.getFirstID()] {
		return fmt.Errorf("this bank has refused payout %q and its replacements, and never pays one", payout.getFirstID()), nil
	}
	members, err := v.findPaidMembers(payout)
	if err != nil {
		return nil, err
	}
	if reason := v.ledger.checkReturned(members); reason != nil {
		return reason, nil
	}
	// A refused payout can name a replacement in `replaces`.
	if v.ledger.isRefused[payout.RequestID] {
		return fmt.Errorf("this bank has refused request_id %q, but not its first payout %q, which needs another replacement", payout.RequestID, payout.Replaces), nil
	}
	for _, member := range members {
		if payout.Replaces == "" || !v.ledger.returnedAt[member.requestID].precedesPayout(payout) {
			return fmt.Errorf("payout was logged before the return of %q, and only a replacement that is logged after that is paid", member.requestID), nil
		}
	}
	return nil, nil
}

// checkReturned returns an error that names each of members without a return. An import can have
// several, and the platform must learn whether any is its own.
func (j *journal) checkReturned(members []*payment) error {
	var reasons []string
	for _, member := range members {
		if _, isReturned := j.returnedAt[member.requestID]; !isReturned {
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
