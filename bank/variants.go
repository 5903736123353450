package bank

import (
	"slices"
	"strings"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// An export can change the letter case of an ID, drop its leading zeros or add fields to it.
// The result is a valid ID too, so only the log tells whether an imported line means itself.
//
// A payout that matches a changed line counts as accepted earlier. It is rejected instead, so that a
// return permits a replacement, if the match is uncertain: only one field of the line matches, the
// payout was logged after init, the line was itself logged as an ID after init, or the ledger is a
// successor, which does not know when its import was written.

func normalizeID(requestID string) string { return strings.TrimLeft(strings.ToLower(requestID), "0") }

// listVariants returns the normalized IDs that an imported line may stand for, apart from itself.
func listVariants(line string) (variants []string) {
	if normalized := normalizeID(line); normalized != line {
		variants = append(variants, normalized)
	}
	if !strings.ContainsAny(line, fieldSeparators) {
		return variants
	}
	for field := range strings.FieldsFuncSeq(line, func(character rune) bool { return strings.ContainsRune(fieldSeparators, character) }) {
		variants = append(variants, normalizeID(strings.Trim(field, `"'`)))
	}
	return variants
}

// findVariant returns an imported line that may stand for requestID, or "". isLogged means that
// the line may also mean itself.
func (v *logView) findVariant(requestID string) (line string, isLogged bool, err error) {
	lines, err := v.ledger.findImportedLines(normalizeID(requestID))
	if err != nil {
		return "", false, err
	}
	return v.findChangedLine(lines)
}

// findChangedLine skips the lines that mean themselves, because they were logged IDs when the bank listed them.
func (v *logView) findChangedLine(lines []string) (line string, isLogged bool, err error) {
	for _, line := range lines {
		logged, err := v.findRequest(line)
		if err != nil {
			return "", false, v.abortRequests(err)
		}
		if logged == nil {
			return line, false, nil
		}
		entry, err := receipt.ParseRequestEntry(logged.Data)
		if err != nil || v.ledger.mayFollowPaidFile(getEntryTime(&entry)) {
			return line, true, err
		}
	}
	return "", false, nil
}

// findImportedLines returns the imported line that equals normalized, and those that have it as a variant.
func (l *Ledger) findImportedLines(normalized string) (lines []string, err error) {
	at, isFound, err := l.index.findLocation(computeKey(keyPayment, normalized))
	if err != nil {
		return nil, err
	}
	if isFound && at == bareIDLocation {
		lines = append(lines, normalized)
	}
	locations, err := l.index.listLocations(computeKey(keyVariant, normalized))
	if err != nil {
		return nil, err
	}
	for _, at := range locations {
		line, err := l.readLine(0, at.getOffset())
		if err != nil {
			return nil, err
		}
		if protocol.ValidateRequestID(line) != nil || !slices.Contains(listVariants(string(line)), normalized) {
			return nil, newDamagedError("%s is altered at offset %d", l.getBatchPath(0), at.getOffset())
		}
		lines = append(lines, string(line))
	}
	return lines, nil
}
