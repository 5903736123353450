package history

import (
	"bytes"
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// KeyCreator is the SDK or a gateway's client.
type KeyCreator interface {
	CreateKeys(ctx context.Context, keyIDs []string) ([]client.KeyResult, error)
}

// creation sums up the calls that asked for one key.
type creation struct {
	keyID string
	// mayExist is true if a call got the key, or has an unknown outcome.
	mayExist bool
	// acknowledgedAt is the time of the first answer with the key, or never.
	acknowledgedAt tick
	refusals       []failure
}

// namespace is what the log says of a namespace so far.
type namespace struct {
	prefix   string
	root     *edwards25519.Point
	keyCount int
}

// CreateKeys calls target and records the call.
func (c *Checker) CreateKeys(ctx context.Context, target KeyCreator, keyIDs []string) ([]client.KeyResult, error) {
	sentAt := time.Now()
	results, err := target.CreateKeys(ctx, keyIDs)
	completedAt := time.Now()
	for position, keyID := range keyIDs {
		result := client.KeyResult{Err: client.AsError(err)}
		if position < len(results) {
			result = results[position]
		}
		c.recordCreation(keyID, sentAt, completedAt, result)
	}
	return results, err
}

func (c *Checker) recordCreation(keyID string, sentAt, completedAt time.Time, result client.KeyResult) {
	sent := attempt{sentAt: c.convertTime(sentAt), completedAt: c.convertTime(completedAt)}
	c.enqueueCheck(func() {
		var err error
		if (result.Key == nil) == (result.Err == nil) {
			err = errors.New("the answer has both a key and an error, or neither")
		} else if result.Key != nil {
			err = c.verifyKey(keyID, result.Key)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		record := c.creations[c.hashID(keyID)]
		if record == nil {
			record = &creation{keyID: keyID, acknowledgedAt: never}
			c.creations[c.hashID(keyID)] = record
		}
		switch {
		case err != nil:
			c.addViolation(InvalidReceipt, "creation of key %q: %v", keyID, err)
			record.mayExist = true
		case result.Key != nil:
			c.addCount(CreatedKeys, 1)
			record.mayExist, record.acknowledgedAt = true, min(record.acknowledgedAt, sent.completedAt)
			// No request ID has a tab, so this name is only the key's.
			c.addAcknowledgedEntry("key\t"+keyID, result.Key.Proof.Index, acknowledgement{entry: c.hashEntry(result.Key.Entry), sentAt: never, acknowledgedAt: sent.completedAt})
		case result.Err.Code == client.CodeUnavailable:
			c.addCount(UnknownOutcomes, 1)
			record.mayExist = true
		default:
			c.addCount(KeyRefusals, 1)
			record.refusals = append(record.refusals, failure{sent, result.Err.Code})
		}
	})
}

func (c *Checker) verifyKey(keyID string, key *receipt.Key) error {
	loggedID, publicKey, err := parseActivationEntry(key.Entry)
	switch {
	case err != nil:
		return err
	case key.Entry[0] != activationEntryType || loggedID != keyID || key.KeyID != keyID || !bytes.Equal(publicKey[:], key.PublicKey):
		return fmt.Errorf("entry %.120x does not activate the answer's key %q with public key %x", key.Entry, key.KeyID, key.PublicKey)
	}
	return c.verifyInclusion(key.Entry, key.Proof)
}

// findNamespace returns nil for an ID that lies in none.
func (s *logScan) findNamespace(keyID string) *namespace {
	for prefix, found := range s.namespaces {
		if strings.HasPrefix(keyID, prefix) {
			return found
		}
	}
	return nil
}

func (s *logScan) checkRoot(index uint64, data []byte) {
	prefix, publicKey, err := parseActivationEntry(data)
	root, pointErr := new(edwards25519.Point).SetBytes(publicKey[:])
	if err := errors.Join(err, pointErr); err != nil || s.findNamespace(prefix) != nil {
		s.addViolation(InvalidEntry, "entry %d gives prefix %q a second root or is malformed (%v)", index, prefix, err)
		return
	}
	s.namespaces[prefix] = &namespace{prefix: prefix, root: root}
}

// checkDerivedKey does nothing for an independent key.
func (s *logScan) checkDerivedKey(index uint64, keyID string, publicKey [32]byte) {
	parent := s.findNamespace(keyID)
	if parent == nil {
		return
	}
	s.addCount(DerivedKeys, 1)
	hash := sha512.Sum512(slices.Concat([]byte("custody/derived-key/v1"), s.clusterID[:], parent.root.Bytes(), []byte{byte(len(keyID))}, []byte(keyID)))
	tweak, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:]) // It fails only for another size.
	expected := new(edwards25519.Point).ScalarBaseMult(tweak)
	if !bytes.Equal(expected.Add(expected, parent.root).Bytes(), publicKey[:]) {
		s.addViolation(InvalidEntry, "entry %d gives key %q the public key %x, but its root derives %x", index, keyID, publicKey, expected.Bytes())
	}
	parent.keyCount++
	if maxKeys, isLimited := s.config.MaxKeys[parent.prefix]; isLimited && parent.keyCount > maxKeys {
		s.addViolation(ExceededLimit, "entry %d activates key %d of a namespace with room for %d", index, parent.keyCount, maxKeys)
	}
	switch record := s.creations[s.hashID(keyID)]; {
	case index < s.config.FirstIndex:
	case record == nil:
		s.addViolation(UnsentRequest, "entry %d activates key %q, which no client asked to create", index, keyID)
	case !record.mayExist:
		s.addViolation(FalseRefusal, "the creation of key %q got only refusals (%s), and is logged at index %d", keyID, record.refusals[0].code, index)
	}
}

// checkKeyRefusals assumes that no grant is withdrawn during the history.
func (s *logScan) checkKeyRefusals() {
	for _, record := range s.creations {
		for _, refusal := range record.refusals {
			isFalse := refusal.code != client.CodeOverloaded && record.acknowledgedAt < refusal.sentAt
			if refusal.code == client.CodeLimitExceeded {
				// A namespace that was full at the refusal has the same keys at the end.
				parent := s.findNamespace(record.keyID)
				isFalse = parent == nil || s.keys[record.keyID] != nil || parent.keyCount != s.config.MaxKeys[parent.prefix]
			}
			if isFalse {
				s.addViolation(FalseRefusal, "the creation of key %q, sent at %s, got %s; logged: %t", record.keyID, refusal.sentAt, refusal.code, s.keys[record.keyID] != nil)
			}
		}
	}
}

// isFalseUnknownKey reports whether a request got unknown_key although any client had its key before it was sent.
func (s *logScan) isFalseUnknownKey(failed failure) bool {
	record := s.creations[failed.key]
	return failed.code == client.CodeUnknownKey && record != nil && record.acknowledgedAt < failed.sentAt
}
