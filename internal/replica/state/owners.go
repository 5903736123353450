package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// loggedRequest is the request or cancellation that owns a request ID. The zero
// value means that the ID is unused. It has no message, which may be archived.
type loggedRequest struct {
	index       uint64 // never 0, which is the genesis entry
	isCancelled bool
	// requestID is the logged spelling.
	requestID, keyID, salt []byte
	// submitterID is set only for a request.
	submitterID []byte
	commitment  [sha256.Size]byte
}

func parseLoggedRequest(match storage.Match) (loggedRequest, error) {
	if match.Entry[0] == receipt.TypeCancellation {
		entry, err := receipt.ParseCancellationEntry(match.Entry)
		return loggedRequest{index: match.Index, isCancelled: true, requestID: entry.RequestID, keyID: entry.KeyID}, err
	}
	if len(match.Salt) != protocol.SaltSize {
		return loggedRequest{}, errors.New("entry has no salt")
	}
	entry, err := receipt.ParseRequestEntry(match.Entry)
	return loggedRequest{index: match.Index, requestID: entry.RequestID, keyID: entry.KeyID, salt: match.Salt, submitterID: entry.SubmitterID, commitment: entry.Commitment}, err
}

// Prober starts the lookup of an envelope's request IDs.
type Prober interface {
	ProbeRequests(ids [][]byte) *storage.Probe
	ProbeAllSpellings(ids [][]byte) *storage.Probe
}

// GetProbe returns the lookup that Apply resolves for the envelope, or nil if it has none. It starts that of an envelope
// which Prepare could not authenticate, because an earlier block can still add the submitter's key.
func (m *Machine) GetProbe(prepared *Prepared) *storage.Probe {
	if !prepared.Envelope.Kind.HasSubmitter() {
		return nil
	}
	return m.getBatch(prepared).lookup.probe
}

// ListRequestPositions returns the requests that need any of the IDs at idPositions of the probe, in ascending order.
func (m *Machine) ListRequestPositions(prepared *Prepared, idPositions []int) (positions []uint32) {
	if len(idPositions) == 0 {
		return nil
	}
	batch := m.getBatch(prepared)
	isListed := make([]bool, len(batch.lookup.ids))
	for _, position := range idPositions {
		isListed[position] = true
	}
	for position, message := range batch.messages {
		if isListed[position] || message.isReplacement() && isListed[message.firstPayoutPosition] {
			positions = append(positions, uint32(position))
		}
	}
	return positions
}

// idLookup is the search for the IDs that one envelope needs. Its positions are those of the
// envelope's requests, followed by one for the first payout of each replacement.
type idLookup struct {
	ids   [][]byte
	probe *storage.Probe
	// firstExactPositions holds the first position with the same bytes, and
	// firstCanonicalPositions the first with the same canonical form.
	firstExactPositions, firstCanonicalPositions []uint16
}

// startLookup retains ids. Only a signing request is too frequent to search for every spelling.
func startLookup(prober Prober, kind protocol.EnvelopeKind, ids [][]byte) idLookup {
	lookup := idLookup{ids: ids, firstCanonicalPositions: findFirstPositions(ids, receipt.AppendCanonicalRequestID[[]byte])}
	lookup.firstExactPositions = lookup.firstCanonicalPositions
	for position, first := range lookup.firstCanonicalPositions {
		if int(first) != position && !bytes.Equal(ids[first], ids[position]) {
			lookup.firstExactPositions = findFirstPositions(ids, func(dst, id []byte) []byte { return append(dst, id...) })
			break
		}
	}
	if kind == protocol.KindRequests {
		lookup.probe = prober.ProbeRequests(ids)
	} else {
		lookup.probe = prober.ProbeAllSpellings(ids)
	}
	return lookup
}

// findFirstPositions returns, for each of ids, the first position for which appendKey gives the same bytes.
func findFirstPositions(ids [][]byte, appendKey func(dst, id []byte) []byte) []uint16 {
	// slots is a hash table with linear probing, which is at most half full. It holds positions plus 1.
	// The seed is random, so that no submitter can choose IDs that collide.
	slots, seed := make([]uint16, 2<<bits.Len(uint(len(ids)))), maphash.MakeSeed()
	firstPositions, hashes := make([]uint16, len(ids)), make([]uint32, len(ids))
	var key, otherKey []byte
	for position, id := range ids {
		key = appendKey(key[:0], id)
		hashes[position] = uint32(maphash.Bytes(seed, key))
		for index := int(hashes[position] >> 1); ; index++ {
			slot := &slots[index&(len(slots)-1)]
			if *slot == 0 {
				*slot = uint16(position + 1)
			} else if hashes[*slot-1] != hashes[position] {
				continue
			} else if otherKey = appendKey(otherKey[:0], ids[*slot-1]); !bytes.Equal(otherKey, key) {
				continue
			}
			firstPositions[position] = *slot - 1
			break
		}
	}
	return firstPositions
}

// ownerTable holds the owner of each ID of an idLookup while its envelope is applied.
type ownerTable struct {
	// earlierOwners is indexed by position, and newOwners by the first position with the same ID.
	earlierOwners, newOwners []loggedRequest
	firstPositions           []uint16
}

// loadOwners reads the entries that earlier envelopes have logged under the IDs of lookup.
func (t *ownerTable) loadOwners(log Log, blockVersion uint8, lookup *idLookup) error {
	// Clearing also releases the previous envelope.
	clear(t.earlierOwners)
	clear(t.newOwners)
	t.earlierOwners, t.newOwners = t.earlierOwners[:len(lookup.ids)], t.newOwners[:len(lookup.ids)]
	t.firstPositions = lookup.firstExactPositions
	if blockVersion >= protocol.BlockVersion5 {
		t.firstPositions = lookup.firstCanonicalPositions
	}
	matches, err := log.ResolveProbe(lookup.probe)
	if err != nil {
		return fmt.Errorf("look up request IDs: %w", err)
	}
	for _, match := range matches {
		if t.earlierOwners[match.Position], err = parseLoggedRequest(match); err != nil {
			return fmt.Errorf("request ID index points to entry %d: %w", match.Index, errors.Join(storage.ErrCorrupt, err))
		}
	}
	return nil
}

// getOwner returns the owner of the ID at position, which the caller sets if it logs that ID. Positions
// share only the entries of this envelope, because one from before block version 5 need not own every spelling.
func (t *ownerTable) getOwner(position int) *loggedRequest {
	if earlier := &t.earlierOwners[position]; earlier.index != 0 {
		return earlier
	}
	return &t.newOwners[t.firstPositions[position]]
}
