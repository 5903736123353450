package history

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/purlane/custody/internal/protocol"
)

const (
	logKeyType      = 0x01
	cosignerKeyType = 0x04
	cacheCapacity   = 8192
)

// noteKey is a key of the policy, with the URL on its line.
type noteKey struct {
	name, url string
	id        [4]byte
	publicKey ed25519.PublicKey
}

// treeHead is the content of a checkpoint.
type treeHead struct {
	size uint64
	root [32]byte
}

// observedHead is the first root that was seen for a size.
type observedHead struct {
	root   [32]byte
	source string
}

// checkpoint is a parsed note. cosigners holds the valid cosignatures even if err is set.
type checkpoint struct {
	treeHead
	cosigners protocol.PartySet
	err       error
}

// checkpointVerifier verifies notes and cosignatures under a policy.
type checkpointVerifier struct {
	log noteKey
	// seats is never nil.
	seats atomic.Pointer[seats]
	// notes and signatures cache results by the SHA-256 hash of the input.
	notes      *lru.Cache[[32]byte, checkpoint]
	signatures *lru.Cache[[32]byte, bool]

	cosignedSizes cosignedSizes
}

func parsePolicy(policy []byte) (v *checkpointVerifier, err error) {
	v = new(checkpointVerifier)
	var parties []noteKey
	for line := range strings.Lines(string(policy)) {
		switch fields := strings.Fields(line); {
		case len(fields) == 3 && fields[0] == "log":
			v.log, err = parseNoteKey(fields[1], fields[2], logKeyType)
		case len(fields) == 4 && fields[0] == "witness":
			var key noteKey
			key, err = parseNoteKey(fields[2], fields[3], cosignerKeyType)
			if slices.ContainsFunc(parties, func(other noteKey) bool { return other.publicKey.Equal(key.publicKey) }) {
				err = errors.New("the public key occurs twice")
			}
			parties = append(parties, key)
		}
		if err != nil {
			return nil, fmt.Errorf("policy line %q: %w", line, err)
		}
	}
	if v.log.name == "" || len(parties) != partyCount {
		return nil, fmt.Errorf("policy has log key %q and %d witnesses with a URL, expected a log key and %d", v.log.name, len(parties), partyCount)
	}
	v.seats.Store(&seats{current: [partyCount]noteKey(parties)})
	if v.notes, err = lru.New[[32]byte, checkpoint](cacheCapacity); err != nil {
		return nil, err
	}
	v.signatures, err = lru.New[[32]byte, bool](cacheCapacity)
	return v, err
}

func parseNoteKey(text, url string, keyType byte) (noteKey, error) {
	fields := strings.SplitN(text, "+", 3)
	data, err := base64.StdEncoding.DecodeString(fields[len(fields)-1])
	if err != nil || len(fields) != 3 || len(data) != 1+ed25519.PublicKeySize || data[0] != keyType {
		return noteKey{}, fmt.Errorf("%q is not a verifier key of type %d", text, keyType)
	}
	hash := sha256.Sum256(append([]byte(fields[0]+"\n"), data...))
	return noteKey{fields[0], strings.TrimSuffix(url, "/"), [4]byte(hash[:]), data[1:]}, nil
}

func (v *checkpointVerifier) formatBody(head treeHead) string {
	return fmt.Sprintf("%s\n%d\n%s\n", v.log.name, head.size, base64.StdEncoding.EncodeToString(head.root[:]))
}

func (v *checkpointVerifier) verifySignature(key noteKey, message string, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	hash := sha256.Sum256(slices.Concat(key.publicKey, signature, []byte(message)))
	isValid, isCached := v.signatures.Get(hash)
	if !isCached {
		isValid = ed25519.Verify(key.publicKey, []byte(message), signature)
		v.signatures.Add(hash, isValid)
	}
	return isValid
}

func (v *checkpointVerifier) verifyCosignature(party protocol.PartyID, body string, size, timestamp uint64, signature []byte) bool {
	message, known := fmt.Sprintf("cosignature/v1\ntime %d\n%s", timestamp, body), v.seats.Load()
	if v.verifySignature(known.current[party-1], message, signature) {
		v.cosignedSizes.addCosignature(party, timestamp, size)
		return true
	}
	// A replaced party keeps cosigning its last tree, so its times say nothing about its successor's.
	replaced := known.replaced[party-1]
	return replaced.publicKey != nil && v.verifySignature(replaced, message, signature)
}

func (v *checkpointVerifier) verifyNote(note []byte) (result checkpoint) {
	text, signatureLines, _ := strings.Cut(string(note), "\n\n")
	lines := strings.Split(text, "\n")
	if len(lines) != 3 || !strings.HasSuffix(signatureLines, "\n") {
		return checkpoint{err: fmt.Errorf("note %.200q is not a three-line body with signature lines", note)}
	}
	// The comparison with the canonical body covers these two errors.
	result.size, _ = strconv.ParseUint(lines[1], 10, 63)
	root, _ := base64.StdEncoding.DecodeString(lines[2])
	copy(result.root[:], root)
	body := v.formatBody(result.treeHead)
	if body != text+"\n" {
		return checkpoint{err: fmt.Errorf("body %.200q is not a canonical checkpoint of origin %q", text, v.log.name)}
	}
	hasLogSignature := false
	for line := range strings.Lines(signatureLines) {
		fields := strings.Fields(line)
		if len(fields) != 3 || fields[0] != "—" {
			result.err = fmt.Errorf("line %.200q is not a signature line", line)
			continue
		}
		payload, err := base64.StdEncoding.Strict().DecodeString(fields[2])
		isLineOf := func(key noteKey) bool { return key.name == fields[1] && bytes.HasPrefix(payload, key.id[:]) }
		isValid := err == nil
		if isLineOf(v.log) {
			isValid = isValid && v.verifySignature(v.log, body, payload[4:])
			hasLogSignature = hasLogSignature || isValid
		} else if party := v.seats.Load().findParty(isLineOf); party != 0 {
			if isValid = isValid && len(payload) > 12 && v.verifyCosignature(party, body, result.size, binary.BigEndian.Uint64(payload[4:]), payload[12:]); isValid {
				result.cosigners = result.cosigners.With(party)
			}
		}
		if !isValid {
			result.err = fmt.Errorf("the signature of %q is invalid", fields[1])
		}
	}
	if result.err == nil && (!hasLogSignature || result.cosigners.Count() < quorumSize) {
		result.err = fmt.Errorf("checkpoint has %d distinct cosigners and log signature %t, expected %d and true", result.cosigners.Count(), hasLogSignature, quorumSize)
	}
	return result
}

// observeNote verifies note and records its tree head.
func (c *Checker) observeNote(note []byte, source string) checkpoint {
	hash := sha256.Sum256(note)
	result, isCached := c.verifier.notes.Get(hash)
	if !isCached {
		result = c.verifier.verifyNote(note)
		c.observeHead(result.treeHead, result.cosigners, source)
		c.verifier.notes.Add(hash, result)
	}
	return result
}

// observeHead requires head to be on the one chain if an honest party cosigned
// it. Every quorum has an honest member.
func (c *Checker) observeHead(head treeHead, cosigners protocol.PartySet, source string) {
	if cosigners&c.config.Honest == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if first, isKnown := c.heads[head.size]; !isKnown {
		c.heads[head.size] = observedHead{head.root, source}
		c.addCount(TreeHeads, 1)
	} else if first.root != head.root {
		c.addViolation(ForkedLog, "size %d has root %x (%s) and root %x (%s, cosigners %s)", head.size, first.root, first.source, head.root, source, cosigners)
	}
}
