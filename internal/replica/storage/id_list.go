package storage

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
)

// The ID lists are the archive's copy of the index. A fifth of the size of their chunks, they have all that
// a store needs to index those and to write their tags. They depend on no fingerprint key and on no rules.
//
// A missing ID would be logged twice, and no peer can check a list. So the party authenticates each
// itself: a record is an HMAC-SHA-256 tag, which also covers the hash of the entries, and the compressed list.
var idListFormat = durable.Format{Magic: "CSTDIDLS", Version: 1}

const (
	chunksPerIDList  = fanOut * fanOut
	entriesPerIDList = chunksPerIDList * fanOut
)

// idList summarizes entriesPerIDList entries.
type idList struct {
	// keptMasks has a bit for each chunk that stays local. Each element is for one record of tags.
	keptMasks [entriesPerIDList / entriesPerTagRecord]uint16
	// ids has the request ID of each entry, or nil.
	ids [][]byte
}

// addChunk keeps each chunk with an entry that signers or readers of governance need.
func (l *idList) addChunk(leaves []leaf) {
	position := len(l.ids) / fanOut
	for i := range leaves {
		id := receipt.ParseRequestID(leaves[i].data)
		if l.ids = append(l.ids, id); id == nil || leaves[i].hasSeparateAttachment() {
			l.keptMasks[position/fanOut] |= 1 << (position % fanOut)
		}
	}
}

// marshalFields returns the masks, and each ID after its length (1).
func (l *idList) marshalFields() (encoded []byte) {
	for _, mask := range l.keptMasks {
		encoded = binary.BigEndian.AppendUint16(encoded, mask)
	}
	for _, id := range l.ids {
		encoded = append(append(encoded, byte(len(id))), id...)
	}
	return encoded
}

func parseIDList(input cryptobyte.String) (*idList, error) {
	list, ok := &idList{ids: make([][]byte, entriesPerIDList)}, true
	for i := range list.keptMasks {
		ok = ok && input.ReadUint16(&list.keptMasks[i])
	}
	for i := range list.ids {
		var id cryptobyte.String
		if ok = ok && input.ReadUint8LengthPrefixed(&id); len(id) > 0 {
			list.ids[i] = id
		}
	}
	if !ok || !input.Empty() {
		return nil, fmt.Errorf("the ID list is malformed, expected %d IDs", entriesPerIDList)
	}
	return list, nil
}

// buildIDList computes the list with number from verified chunks.
func (r *logReader) buildIDList(number uint64) (*idList, error) {
	list := &idList{ids: make([][]byte, 0, entriesPerIDList)}
	for first, end := number*chunksPerIDList, (number+1)*chunksPerIDList; first < end; {
		records, err := r.ReadRange(RecordRange{Table: TableChunks, First: first, Count: end - first}, archiveReadBytes)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			var leaves [fanOut]leaf
			if err := parseLeaves(leaves[:], record, &r.log.tree.head.Load().dictionary); err != nil {
				return nil, err
			}
			list.addChunk(leaves[:])
		}
		first += uint64(len(records))
	}
	return list, nil
}

// listAuthenticator computes the HMAC tags of the lists from first on.
type listAuthenticator struct {
	key   [32]byte
	first uint64
	// hashes has the RFC 6962 hash of the entries of each list.
	hashes [][32]byte
}

func (r *logReader) newListAuthenticator(first, count uint64) (*listAuthenticator, error) {
	authenticator := &listAuthenticator{key: r.log.catalog.current.Load().ListKey, first: first}
	for number := first; number < first+count; number++ {
		hash, err := r.ReadSubtreeHash(number*entriesPerIDList, (number+1)*entriesPerIDList)
		if err != nil {
			return nil, err
		}
		authenticator.hashes = append(authenticator.hashes, hash)
	}
	return authenticator, nil
}

func (a *listAuthenticator) computeMAC(offset int, compressed []byte) []byte {
	mac := hmac.New(sha256.New, a.key[:])
	mac.Write(append(binary.BigEndian.AppendUint64(nil, a.first+uint64(offset)), a.hashes[offset][:]...))
	mac.Write(compressed)
	return mac.Sum(nil)
}

// encodeRecord returns the record of the first list.
func (a *listAuthenticator) encodeRecord(list *idList) []byte {
	compressed := compressRecords([][]byte{list.marshalFields()})[0]
	return append(a.computeMAC(0, compressed), compressed...)
}

func (a *listAuthenticator) verifyRecords(records [][]byte) error {
	for offset, record := range records {
		if len(record) < sha256.Size || !hmac.Equal(record[:sha256.Size], a.computeMAC(offset, record[sha256.Size:])) {
			return fmt.Errorf("ID list %d fails its authentication", a.first+uint64(offset))
		}
	}
	return nil
}

// readIDLists returns between 1 and count lists from first on: the archive's, or else one that it builds.
func (r *logReader) readIDLists(first, count uint64) (lists []*idList, err error) {
	// An empty catalog has no key yet.
	if archive := r.log.archive; archive != nil && !archive.isUnreachable.Load() && first < r.log.catalog.current.Load().LevelCounts[0]*r.log.limits.getSegmentSize(tableIDLists) {
		authenticator, err := r.newListAuthenticator(first, count)
		if err != nil {
			return nil, err
		}
		records, _ := r.fetchRange(RecordRange{Table: tableIDLists, First: first, Count: count}, authenticator.verifyRecords) // The chunks remain.
		for _, record := range records {
			list, err := parseIDList(decompressRecord(record[sha256.Size:]))
			if err != nil {
				return nil, err
			}
			lists = append(lists, list)
		}
	}
	if len(lists) > 0 {
		return lists, nil
	}
	list, err := r.buildIDList(first)
	return []*idList{list}, err
}
