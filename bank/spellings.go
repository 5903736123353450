package bank

import (
	"slices"

	"github.com/purlane/custody/receipt"
)

// A log can hold several spellings of one UUID from before block version 5, and an import can have
// any. The ledger takes them for members of one family, so it pays at most one. Payments and returns
// keep their own spellings, because an earlier version of the ledger may have paid several.

// familyKey is the canonical form of the ID of a family's first payout.
type familyKey string

func getFamilyKey(firstID string) familyKey { return familyKey(receipt.CanonicalizeRequestID(firstID)) }

// addSpellings adds a keySpelling for each of requestIDs that is not in its canonical form.
func addSpellings(addEntry func(indexEntry) error, line location, requestIDs ...string) error {
	for _, requestID := range requestIDs {
		if canonical := receipt.CanonicalizeRequestID(requestID); canonical != requestID {
			if err := addEntry(indexEntry{computeKey(keySpelling, canonical), line}); err != nil {
				return err
			}
		}
	}
	return nil
}

// listOtherSpellings returns the other spellings of requestID that the index may have.
func (l *Ledger) listOtherSpellings(requestID string) (spellings []string, err error) {
	if !receipt.IsUUID(requestID) {
		return nil, nil
	}
	canonical := receipt.CanonicalizeRequestID(requestID)
	locations, err := l.index.listLocations(computeKey(keySpelling, canonical))
	if err != nil {
		return nil, err
	}
	spellings = []string{canonical}
	for _, at := range locations {
		found, err := l.readSpellings(at, canonical)
		if err != nil {
			return nil, err
		}
		spellings = append(spellings, found...)
	}
	slices.Sort(spellings)
	return slices.DeleteFunc(slices.Compact(spellings), func(spelling string) bool { return spelling == requestID }), nil
}

// readSpellings returns the other spellings of canonical that the line at a keySpelling's location has.
func (l *Ledger) readSpellings(at location, canonical string) (spellings []string, err error) {
	line, err := l.readLine(at.getBatch(), at.getOffset())
	if err != nil {
		return nil, err
	}
	payout, _ := receipt.ParseRecord(line) // A line of the import can be an ID.
	for _, candidate := range []string{string(line), payout.RequestID, payout.Replaces} {
		if candidate != canonical && receipt.CanonicalizeRequestID(candidate) == canonical {
			spellings = append(spellings, candidate)
		}
	}
	if len(spellings) == 0 {
		return nil, newDamagedError("%s is altered at offset %d", l.getBatchPath(at.getBatch()), at.getOffset())
	}
	return spellings, nil
}

// findOtherSpellings returns the payments of the other spellings of requestID. An imported ID that
// is not in the log is no payout of its own, so it is returned as unloggedLine instead.
func (v *logView) findOtherSpellings(requestID string) (payments []*payment, unloggedLine string, err error) {
	spellings, err := v.ledger.listOtherSpellings(requestID)
	if err != nil {
		return nil, "", err
	}
	for _, spelling := range spellings {
		paid, err := v.ledger.findExactPayment(spelling)
		if err != nil {
			return nil, "", err
		}
		if paid != nil && paid.isBareID {
			logged, err := v.findRequest(spelling)
			if err != nil {
				return nil, "", v.abortRequests(err)
			}
			if logged == nil {
				paid, unloggedLine = nil, spelling
			}
		}
		if paid != nil {
			payments = append(payments, paid)
		}
	}
	return payments, unloggedLine, nil
}

// findPaidSpellings returns the other spellings of firstID that may be paid. An imported ID that is not
// in the log may stand for each logged spelling, so the return of one says nothing about the others.
func (v *logView) findPaidSpellings(firstID string) ([]*payment, error) {
	payments, unloggedLine, err := v.findOtherSpellings(firstID)
	if err != nil || unloggedLine == "" {
		return payments, err
	}
	for _, spelling := range receipt.ListUUIDSpellings(firstID) {
		if spelling == firstID {
			continue
		}
		logged, err := v.findRequest(spelling)
		if err != nil {
			return nil, v.abortRequests(err)
		} else if logged == nil {
			continue
		}
		paid, err := v.findPayment(spelling, parseLogTime(&receipt.Receipt{Entry: logged.Data}))
		if err != nil {
			return nil, err
		} else if paid != nil {
			payments = append(payments, paid)
		}
	}
	return payments, nil
}
