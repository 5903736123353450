package receipt

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The signature types of c2sp.org/signed-note that the log uses.
const (
	KeyTypeLog      = 0x01 // Ed25519 over the note text
	KeyTypeCosigner = 0x04 // timestamped Ed25519, c2sp.org/tlog-cosignature
)

// MaxNoteSize is the largest signed note that this package parses, in bytes.
const MaxNoteSize = 128 << 10

const (
	maxNoteSignatures = 64
	signaturePrefix   = "— "
	keyIDSize         = 4
	timestampSize     = 8
)

// VerifierKey is a named Ed25519 public key of a signed note.
type VerifierKey struct {
	Name      string
	Type      byte
	PublicKey ed25519.PublicKey
}

func (k VerifierKey) computeID() [keyIDSize]byte {
	digest := sha256.Sum256(append(append([]byte(k.Name), '\n', k.Type), k.PublicKey...))
	return [keyIDSize]byte(digest[:])
}

// String returns the key in the vkey format: name, key ID and key, joined by "+".
func (k VerifierKey) String() string {
	return fmt.Sprintf("%s+%x+%s", k.Name, k.computeID(), strictBase64.EncodeToString(append([]byte{k.Type}, k.PublicKey...)))
}

// AppendSignatureLine appends the note's signature line for payload, which is
// a signature or, for a cosigner, the result of EncodeCosignature.
func (k VerifierKey) AppendSignatureLine(dst, payload []byte) []byte {
	id := k.computeID()
	dst = append(append(append(dst, signaturePrefix...), k.Name...), ' ')
	return append(strictBase64.AppendEncode(dst, append(id[:], payload...)), '\n')
}

// EncodeCosignature returns the payload of a cosigner's signature line.
func EncodeCosignature(timestamp uint64, signature []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, timestamp), signature...)
}

func parseVerifierKey(text string, expectedType byte) (VerifierKey, error) {
	fields := strings.SplitN(text, "+", 3)
	if len(fields) != 3 || !isValidKeyName(fields[0]) {
		return VerifierKey{}, fmt.Errorf("key %.80q does not have the form name+id+base64", text)
	}
	name := fields[0]
	material, err := decodeBase64(nil, []byte(fields[2]))
	if err != nil {
		return VerifierKey{}, fmt.Errorf("key %q: %w", name, err)
	}
	if len(material) != 1+ed25519.PublicKeySize || material[0] != expectedType {
		return VerifierKey{}, fmt.Errorf("key %q is not an Ed25519 key of type %#02x", name, expectedType)
	}
	key := VerifierKey{Name: name, Type: expectedType, PublicKey: material[1:]}
	if id := key.computeID(); !strings.EqualFold(fields[1], hex.EncodeToString(id[:])) {
		return VerifierKey{}, fmt.Errorf("key %q has ID %.16q, expected \"%x\"", name, fields[1], id)
	}
	return key, nil
}

func isValidKeyName(name string) bool {
	return name != "" && utf8.ValidString(name) && !strings.Contains(name, "+") && !strings.ContainsFunc(name, unicode.IsSpace)
}

// keyReference identifies a key in a signature line.
type keyReference struct {
	name string
	id   [keyIDSize]byte
}

type signatureLine struct {
	key     keyReference
	payload []byte
}

// parseNote splits a signed note into its text and its unverified signatures.
func parseNote(note []byte) (text []byte, signatures []signatureLine, err error) {
	if len(note) > MaxNoteSize {
		return nil, nil, fmt.Errorf("note has %d bytes, the limit is %d", len(note), MaxNoteSize)
	}
	if !utf8.Valid(note) || bytes.ContainsFunc(note, func(r rune) bool { return r < ' ' && r != '\n' }) {
		return nil, nil, errors.New("note contains invalid UTF-8 or a control character")
	}
	separator := bytes.LastIndex(note, []byte("\n\n"))
	if separator < 0 || separator+2 == len(note) {
		return nil, nil, errors.New("note has no signature block")
	}
	for rest := note[separator+2:]; len(rest) > 0; {
		if len(signatures) == maxNoteSignatures {
			return nil, nil, fmt.Errorf("note has more than %d signatures", maxNoteSignatures)
		}
		var signature signatureLine
		if signature, rest, err = cutSignatureLine(rest); err != nil {
			return nil, nil, fmt.Errorf("signature line %d: %w", len(signatures)+1, err)
		}
		if slices.ContainsFunc(signatures, func(earlier signatureLine) bool { return earlier.key == signature.key }) {
			return nil, nil, fmt.Errorf("signature line %d repeats the name and key ID of %.64q", len(signatures)+1, signature.key.name)
		}
		signatures = append(signatures, signature)
	}
	return note[:separator+1], signatures, nil
}

func cutSignatureLine(block []byte) (signature signatureLine, rest []byte, err error) {
	line, rest, terminated := cutLine(block)
	line, hasPrefix := bytes.CutPrefix(line, []byte(signaturePrefix))
	name, encoded, hasSpace := bytes.Cut(line, []byte{' '})
	if !terminated || !hasPrefix || !hasSpace || !isValidKeyName(string(name)) {
		return signature, nil, errors.New("expected an em dash, a key name, a signature and a newline")
	}
	decoded, err := decodeBase64(nil, encoded)
	if err != nil {
		return signature, nil, err
	}
	if len(decoded) <= keyIDSize {
		return signature, nil, fmt.Errorf("signature has %d bytes, expected more than %d", len(decoded), keyIDSize)
	}
	return signatureLine{keyReference{string(name), [keyIDSize]byte(decoded)}, decoded[keyIDSize:]}, rest, nil
}
