package governance

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

const snapshotVersion = 1

const (
	flagActive = 1 << iota
	flagFrozen
	flagRevoked
)

func encodeFlag(flag uint8, isSet bool) uint8 {
	if isSet {
		return flag
	}
	return 0
}

func compareArrays[T ~[32]byte](a, b T) int { return bytes.Compare(a[:], b[:]) }

// MarshalSnapshot writes the ledger's canonical encoding: a version, then the
// keys, submitters, submitter keys and applied proposals, each after a count.
func (l *Ledger) MarshalSnapshot(builder *cryptobyte.Builder) {
	addName := func(name string) {
		builder.AddUint8(uint8(len(name)))
		builder.AddBytes([]byte(name))
	}
	builder.AddUint8(snapshotVersion)
	builder.AddUint32(uint32(len(l.keys)))
	for ordinal, key := range l.keys {
		addName(l.keyIDs[ordinal])
		builder.AddUint8(encodeFlag(flagActive, key.isActive) | encodeFlag(flagFrozen, key.isFrozen))
		builder.AddUint64(key.lastFreezeMS)
	}
	builder.AddUint32(uint32(len(l.submitters)))
	for _, id := range slices.Sorted(maps.Keys(l.submitters)) {
		submitter := l.submitters[id]
		addName(id)
		builder.AddUint8(encodeFlag(flagRevoked, submitter.Revoked))
		builder.AddBytes(submitter.PublicKey)
		builder.AddUint64(submitter.keySinceMS)
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(submitter.grants.Bytes()) })
	}
	builder.AddUint32(uint32(len(l.keyOwners)))
	for _, publicKey := range slices.SortedFunc(maps.Keys(l.keyOwners), compareArrays) {
		builder.AddBytes(publicKey[:])
		addName(l.keyOwners[publicKey])
	}
	builder.AddUint32(uint32(len(l.applied)))
	for _, digest := range slices.SortedFunc(maps.Keys(l.applied), compareArrays) {
		builder.AddBytes(digest[:])
	}
}

// ParseLedger reads the output of MarshalSnapshot from input, which it does not
// retain.
func ParseLedger(genesis *protocol.Genesis, input *cryptobyte.String) (*Ledger, error) {
	var version uint8
	if !input.ReadUint8(&version) || version != snapshotVersion {
		return nil, fmt.Errorf("ledger snapshot has version %d, expected %d", version, snapshotVersion)
	}
	ledger := NewLedger(genesis)
	if !ReadLists(input, ledger.readKey, ledger.readSubmitter, ledger.readKeyOwner, ledger.readAppliedDigest) {
		return nil, errors.New("ledger snapshot is truncated or inconsistent")
	}
	return ledger, nil
}

// ReadLists reads one list of a snapshot for each of itemReaders: a count (4)
// and that many items. It reports whether all reads succeeded.
func ReadLists(input *cryptobyte.String, itemReaders ...func(*cryptobyte.String) bool) bool {
	for _, readItem := range itemReaders {
		var count uint32
		if !input.ReadUint32(&count) {
			return false
		}
		for range count {
			if !readItem(input) {
				return false
			}
		}
	}
	return true
}

func (l *Ledger) readKey(input *cryptobyte.String) bool {
	var id cryptobyte.String
	var flags uint8
	var lastFreezeMS uint64
	if !input.ReadUint8LengthPrefixed(&id) || !input.ReadUint8(&flags) || !input.ReadUint64(&lastFreezeMS) {
		return false
	}
	keyID := string(id)
	l.keyOrdinals[keyID] = len(l.keys)
	l.keyIDs = append(l.keyIDs, keyID)
	l.keys = append(l.keys, keyStatus{isActive: flags&flagActive != 0, isFrozen: flags&flagFrozen != 0, lastFreezeMS: lastFreezeMS})
	return true
}

func (l *Ledger) readSubmitter(input *cryptobyte.String) bool {
	var id, grants cryptobyte.String
	var flags uint8
	submitter := &Submitter{PublicKey: make(ed25519.PublicKey, ed25519.PublicKeySize)}
	if !input.ReadUint8LengthPrefixed(&id) || !input.ReadUint8(&flags) || !input.CopyBytes(submitter.PublicKey) ||
		!input.ReadUint64(&submitter.keySinceMS) || !input.ReadUint24LengthPrefixed(&grants) {
		return false
	}
	submitter.Revoked, submitter.grants = flags&flagRevoked != 0, new(big.Int).SetBytes(grants)
	l.submitters[string(id)] = submitter
	return true
}

func (l *Ledger) readKeyOwner(input *cryptobyte.String) bool {
	var publicKey [ed25519.PublicKeySize]byte
	var id cryptobyte.String
	if !input.CopyBytes(publicKey[:]) || !input.ReadUint8LengthPrefixed(&id) {
		return false
	}
	l.keyOwners[publicKey] = string(id)
	return l.submitters[string(id)] != nil
}

func (l *Ledger) readAppliedDigest(input *cryptobyte.String) bool {
	var digest protocol.Digest
	if !input.CopyBytes(digest[:]) {
		return false
	}
	l.applied[digest] = true
	return true
}
