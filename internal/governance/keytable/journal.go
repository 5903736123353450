package keytable

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/platform/paged"
)

// These constants decide the bytes of snapshots, so only a new block version can change them.
const (
	// maxDirtyKeys bounds the time of one flush, and the keys that a snapshot encodes by itself.
	maxDirtyKeys = 1 << 12
	sweepFactor  = 2
)

// A record of the journal is its length and its body, and all numbers in it are varints.
//
// A key's body is its Number plus 1, its head, and for each window the currency (3), closed and the open
// bucket. It replaces the key's earlier records. With a window for each of the 26^3 currencies it fits in a page.
//
// A body of closed buckets is a 0, the location of the record with the buckets before those or 0, and for each
// bucket, newest first, its time and its sum. Each time but the first is the distance from the previous one.
const closedBucketsTag = 0

// sweepPosition is the number of finished passes in its high half, and the next key's Number in its low half.
type sweepPosition uint64

const onePass sweepPosition = 1 << 32

type journal struct {
	// records starts at page 1, so that no location is 0.
	records *paged.Stream
	// dirtyKeys has the keys that have changed since their latest records, in the order of their first changes.
	dirtyKeys []Number
	// dirtySet has a bit for each Number, which is set for the dirtyKeys.
	dirtySet []uint64
	position sweepPosition
	// pageEndPositions has position at the time at which each full page of records ended.
	pageEndPositions []sweepPosition
	// owedBytes is what the sweep has yet to write. It is never positive between calls of the Table.
	owedBytes int64
	// isCanonical is true from Canonicalize on.
	isCanonical bool
	// body and record are scratch space.
	body, record []byte
}

func newJournal() journal { return journal{records: paged.NewStream(1, nil)} }

func appendRecord(buffer, body []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(body))), body...)
}

// addRecord appends j.body, and adds costFactor for each byte to owedBytes.
func (j *journal) addRecord(costFactor int64) paged.Location {
	j.record = appendRecord(j.record[:0], j.body)
	location := j.records.Append(j.record)
	if len(j.pageEndPositions) < j.records.CountFullPages() {
		j.pageEndPositions = append(j.pageEndPositions, j.position)
	}
	j.owedBytes += costFactor * int64(len(j.record))
	return location
}

// appendClosedBody appends the body of buckets, which are given oldest first.
func appendClosedBody(body []byte, previous paged.Location, buckets ...Bucket) []byte {
	body = binary.AppendUvarint(append(body, closedBucketsTag), uint64(previous))
	for i, bucket := range slices.Backward(buckets) {
		encodedMS := bucket.LastMS
		if i+1 < len(buckets) {
			encodedMS = buckets[i+1].LastMS - bucket.LastMS
		}
		body = binary.AppendUvarint(binary.AppendUvarint(body, encodedMS), bucket.MinorUnits)
	}
	return body
}

// addClosedBucket returns a record of bucket and of those at previous. It copies none of those,
// because the buckets of all keys close at the same time. The sweep joins the records later.
func (j *journal) addClosedBucket(previous paged.Location, bucket Bucket) paged.Location {
	j.body = appendClosedBody(j.body[:0], previous, bucket)
	return j.addRecord(sweepFactor)
}

// appendClosedBuckets appends the buckets of the record at location, which may be 0, newest first.
func (j *journal) appendClosedBuckets(buckets []Bucket, location paged.Location) []Bucket {
	for location != 0 {
		input := decoder{data: j.records.Read(location)}
		body := input.readRecord()
		tag, previous := body.readVarint(), paged.Location(body.readVarint())
		for lastMS := body.readVarint(); ; lastMS -= body.readVarint() {
			buckets = append(buckets, Bucket{lastMS, body.readVarint()})
			if len(body.data) == 0 {
				break
			}
		}
		if body.hasFailed || tag != closedBucketsTag || previous >= location {
			panic(fmt.Sprintf("keytable: the record at location %d has no closed buckets", location))
		}
		location = previous
	}
	return buckets
}

func (t *Table) appendKeyBody(body []byte, number Number) []byte {
	encoded := t.getRow(number)
	body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(number)+1), encoded.head)
	for next := encoded.firstWindow; next != noWindow; {
		w := t.windows.get(next)
		body = binary.AppendUvarint(append(body, w.currency[:]...), uint64(w.closed))
		body = binary.AppendUvarint(binary.AppendUvarint(body, w.open.LastMS), w.open.MinorUnits)
		next = w.next
	}
	return body
}

// markDirty returns the row of a key that the caller is about to change.
func (t *Table) markDirty(number Number) *row {
	j, word, bit := &t.journal, int(number/64), uint64(1)<<(number%64)
	if word >= len(j.dirtySet) {
		j.dirtySet = append(j.dirtySet, make([]uint64, word+1-len(j.dirtySet))...)
	}
	if j.dirtySet[word]&bit == 0 {
		if len(j.dirtyKeys) == maxDirtyKeys {
			t.flushDirtyKeys()
		}
		j.dirtySet[word] |= bit
		j.dirtyKeys = append(j.dirtyKeys, number)
	}
	return t.getRow(number)
}

// encodeDirtyKeys calls useBody with the body of each dirty key in journal.body.
func (t *Table) encodeDirtyKeys(useBody func()) {
	j := &t.journal
	for batch := range slices.Chunk(j.dirtyKeys, prefetchBatchSize) {
		t.prefetchWindows(batch)
		for _, number := range batch {
			j.body = t.appendKeyBody(j.body[:0], number)
			useBody()
		}
	}
}

func (t *Table) flushDirtyKeys() {
	j := &t.journal
	t.encodeDirtyKeys(func() { j.addRecord(sweepFactor) })
	for _, number := range j.dirtyKeys {
		j.dirtySet[number/64] = 0
	}
	j.dirtyKeys = j.dirtyKeys[:0]
	t.sweepKeys()
}

// sweepKeys pays owedBytes, in at most one pass, and drops the pages that no key needs any more.
func (t *Table) sweepKeys() {
	j := &t.journal
	for remainingCount := t.Count(); j.owedBytes > 0 && remainingCount > 0; remainingCount-- {
		number := Number(j.position % onePass)
		if number%prefetchBatchSize == 0 {
			t.prefetchRange(number)
		}
		// A page that ends within this key's records must outlast the key's next visit.
		j.position++
		if int(number)+1 == t.Count() {
			j.position += onePass - j.position%onePass
		}
		j.owedBytes-- // A key without a record takes time too.
		t.rewriteKey(number, j)
	}
	j.owedBytes = min(j.owedBytes, 0)
	for len(j.pageEndPositions) > 0 && j.pageEndPositions[0]+onePass <= j.position {
		j.pageEndPositions = j.pageEndPositions[1:]
		j.records.DropFirstPage()
	}
}

// rewriteKey adds records to target that refer to no earlier ones. It releases expired buckets and windows.
func (t *Table) rewriteKey(number Number, target *journal) {
	rewritten := t.getRow(number)
	if rewritten.head == 0 && rewritten.firstWindow == noWindow {
		return
	}
	for link := &rewritten.firstWindow; *link != noWindow; {
		w := t.windows.get(*link)
		if target.isCanonical {
			t.expireBuckets(w, t.latestMS)
		}
		buckets := t.loadBuckets(w)
		if len(buckets) == 0 {
			t.windows.removeWindow(link)
			continue
		}
		w.closed, link = 0, &w.next
		if closed := buckets[:len(buckets)-1]; len(closed) > 0 {
			target.body = appendClosedBody(target.body[:0], 0, closed...)
			w.closed = target.addRecord(-1)
		}
	}
	target.body = t.appendKeyBody(target.body[:0], number)
	target.addRecord(-1)
}

// Canonicalize writes the journal again, so that its bytes depend only on the keys, their heads and their
// spending at timestampMS. It precedes the first Capture, because replicas that were restored through
// ListBuckets have different journals. Until then a bucket expires only in a call for its own key and currency.
func (t *Table) Canonicalize(timestampMS uint64) {
	t.latestMS = timestampMS
	canonical := newJournal()
	canonical.isCanonical, canonical.position = true, onePass
	for number := range Number(t.Count()) {
		t.rewriteKey(number, &canonical)
	}
	canonical.owedBytes = 0
	t.journal = canonical
}
