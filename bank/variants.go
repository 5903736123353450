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
	normalized := normalizeID(requestID)
	lines, err := v.ledger.findImportedLines(normalized)
	if err != nil {
		return "", false, err
	}
	line, isLogged, err = v.findChangedLine(lines)
	if line != "" || err != nil || len(lines) == 0 || lines[len(lines)-1] == normalized {
		return line, isLogged, err
	}
	// The index has only the last line of a variant, and that one means itself.
	lines = nil
	err = v.ledger.scanBareIDs(func(line []byte) error {
		if slices.Contains(listVariants(string(line)), normalized) {
			lines = append(lines, string(line))
		}
		return nil
	})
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

// findImportedLines returns the imported line that equals normalized, and the last one that
// has it as a variant.
func (l *Ledger) findImportedLines(normalized string) (lines []string, err error) {
	at, isFound, err := l.index.findLocation(computeKey(keyPayment, normalized))
	if err != nil {
		return nil, err
	}
	if isFound && at == bareIDLocation {
		lines = append(lines, normalized)
	}
	if at, isFound, err = l.index.findLocation(computeKey(keyVariant, normalized)); err != nil || !isFound {
		return lines, err
	}
	line, err := l.readLine(0, int64(at))
	if err == nil && (protocol.ValidateRequestID(line) != nil || !slices.Contains(listVariants(string(line)), normalized)) {
		err = newDamagedError("%s is altered at offset %d", l.getBatchPath(0), at)
	}
	return append(lines, string(line)), err
}
