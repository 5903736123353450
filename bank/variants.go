package bank

import (
	"slices"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// An export can change the letter case of an ID, drop its leading zeros or add fields to it.
// The result is a valid ID too, so only the log tells whether an imported line means itself.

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

// findVariant returns an imported line that stands for requestID and is not itself a logged
// ID, or "".
func (v *logView) findVariant(requestID string) (string, error) {
	normalized := normalizeID(requestID)
	lines, err := v.ledger.findImportedLines(normalized)
	if err != nil {
		return "", err
	}
	line, err := v.findUnloggedLine(lines)
	if line != "" || err != nil || len(lines) == 0 || lines[len(lines)-1] == normalized {
		return line, err
	}
	// The index has only the last line of a variant, and that one means itself.
	lines = nil
	err = v.ledger.batches[0].scanFile(v.ledger.getBatchPath(0), func(line []byte, _ int64) error {
		if _, isMessage := parseImportedMessage(line); !isMessage && slices.Contains(listVariants(string(line)), normalized) {
			lines = append(lines, string(line))
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	return v.findUnloggedLine(lines)
}

func (v *logView) findUnloggedLine(lines []string) (string, error) {
	for _, line := range lines {
		if isLogged, err := v.log.HasRequest(v.ctx, line); err != nil {
			return "", v.abortRequests(err)
		} else if !isLogged {
			return line, nil
		}
	}
	return "", nil
}

// findImportedLines returns the imported line that equals normalized, and the last one that
// has it as a variant.
func (l *Ledger) findImportedLines(normalized string) (lines []string, err error) {
	at, isFound, err := l.index.findLocation(computeKey(keyPayment, normalized))
	if err != nil {
		return nil, err
	}
	if isFound && at == 0 {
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
