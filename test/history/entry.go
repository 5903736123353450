package history

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	requestEntryType      = 1
	activationEntryType   = 2
	genesisEntryType      = 3
	cancellationEntryType = 6
	rulesEntryType        = 9
	rootEntryType         = 10
	// entryHeaderSize covers the type and timestamp_ms.
	entryHeaderSize = 9
)

// requestEntry is a type 1 entry.
type requestEntry struct {
	previousIndex         uint64
	publicKey, commitment [32]byte
	keyID, requestID      string
}

func parseRequestEntry(data []byte) (entry requestEntry, err error) {
	input := cryptobyte.String(data)
	var keyID, requestID, submitterID cryptobyte.String
	if !input.Skip(entryHeaderSize) || data[0] != requestEntryType || !input.ReadUint64(&entry.previousIndex) ||
		!input.CopyBytes(entry.publicKey[:]) || !input.CopyBytes(entry.commitment[:]) ||
		!readIDs(input, &keyID, &requestID, &submitterID) {
		return entry, fmt.Errorf("entry %.120x is not a well-formed type 1 entry", data)
	}
	entry.keyID, entry.requestID = string(keyID), string(requestID)
	return entry, nil
}

func (e *requestEntry) checkOpening(salt, message []byte) error {
	if len(salt) != saltSize || len(message) == 0 {
		return fmt.Errorf("salt has %d bytes and message %d, expected %d and at least 1", len(salt), len(message), saltSize)
	}
	if sha256.Sum256(slices.Concat(salt, message)) != e.commitment {
		return errors.New("salt and message do not open the entry's commitment")
	}
	return nil
}

func parseCancellationEntry(data []byte) (string, error) {
	input := cryptobyte.String(data)
	var keyID, requestID, submitterID cryptobyte.String
	if !input.Skip(entryHeaderSize) || data[0] != cancellationEntryType || !readIDs(input, &keyID, &requestID, &submitterID) {
		return "", fmt.Errorf("entry %.120x is not a well-formed type 6 entry", data)
	}
	return string(requestID), nil
}

// readIDs reports whether input consists of exactly these non-empty IDs.
func readIDs(input cryptobyte.String, ids ...*cryptobyte.String) bool {
	for _, id := range ids {
		if !input.ReadUint8LengthPrefixed(id) || id.Empty() {
			return false
		}
	}
	return input.Empty()
}

// parseActivationEntry also reads a root entry, whose ID is a prefix.
func parseActivationEntry(data []byte) (keyID string, publicKey [32]byte, err error) {
	input := cryptobyte.String(data)
	var id cryptobyte.String
	if !input.Skip(entryHeaderSize) || !input.CopyBytes(publicKey[:]) || !input.ReadUint8LengthPrefixed(&id) {
		return "", publicKey, fmt.Errorf("entry %.120x is not a well-formed type 2 entry", data)
	}
	return string(id), publicKey, nil
}
