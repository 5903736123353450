package keytable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
)

// Capture returns the state of a table after Canonicalize. It changes nothing, and later calls do not change its result.
//
// The pages are those of the keys' records, of the public keys and of the journal. The root has the varints of the number of the first,
// the journal's first page number, latestMS, the negative of owedBytes, the sweep's position and the end position
// of each full page of the journal. A record of each dirty key follows.
func (t *Table) Capture() paged.Snapshot {
	j := &t.journal
	var header []byte
	pages := t.keys.ListPages()
	for _, value := range []uint64{uint64(len(pages)), j.records.GetFirstPageNumber(), t.latestMS, uint64(-j.owedBytes), uint64(j.position)} {
		header = binary.AppendUvarint(header, value)
	}
	for _, position := range j.pageEndPositions {
		header = binary.AppendUvarint(header, uint64(position))
	}
	t.encodeDirtyKeys(func() { header = appendRecord(header, j.body) })
	return paged.Snapshot{Root: header, Pages: slices.Concat(pages, t.publicKeys.ListPages(), j.records.ListPages())}
}

var errMalformed = errors.New("key table is truncated or inconsistent")

// decoder returns zeros after a failed read.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		*d = decoder{hasFailed: true}
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBytes(count uint64) (read []byte) {
	if count > uint64(len(d.data)) {
		*d = decoder{hasFailed: true}
		return nil
	}
	read, d.data = d.data[:count], d.data[count:]
	return read
}

// readRecord returns a decoder of the next record's body.
func (d *decoder) readRecord() decoder {
	body := d.readBytes(d.readVarint())
	return decoder{body, d.hasFailed}
}

// Restore returns the table of a result of Capture, and retains its pages. The caller must have
// authenticated them, because a record of closed buckets is parsed only when it is used.
func Restore(snapshot paged.Snapshot) (*Table, error) {
	t, input, pages := New(), decoder{data: snapshot.Root}, snapshot.Pages
	keyPageCount, firstPageNumber := input.readVarint(), input.readVarint()
	if keyPageCount > uint64(len(pages)) || firstPageNumber == 0 || firstPageNumber > 1<<40 {
		return nil, errMalformed
	}
	hashes, err := t.restoreKeys(pages[:keyPageCount])
	if err != nil {
		return nil, err
	}
	pages = pages[keyPageCount:]
	publicKeyPageCount := min(paged.CountPublicKeyPages(t.Count()), len(pages))
	var hasAllPublicKeys bool
	t.publicKeys, hasAllPublicKeys = paged.NewPublicKeys(t.Count(), pages[:publicKeyPageCount])
	journalPages := pages[publicKeyPageCount:]
	t.latestMS = input.readVarint()
	j := &t.journal
	j.records, j.isCanonical = paged.NewStream(firstPageNumber, journalPages), true
	j.owedBytes, j.position = -int64(input.readVarint()), sweepPosition(input.readVarint())
	for range j.records.CountFullPages() {
		j.pageEndPositions = append(j.pageEndPositions, sweepPosition(input.readVarint()))
	}
	if input.hasFailed || !hasAllPublicKeys || j.owedBytes > 0 || int(j.position%onePass) >= max(t.Count(), 1) {
		return nil, errMalformed
	}
	var indexed sync.WaitGroup
	defer indexed.Wait()
	t.index.insertAll(&indexed, hashes)
	if err := t.restoreJournal(journalPages); err != nil {
		return nil, err
	}
	return t, t.restoreDirtyKeys(input)
}

// listNamespaces returns the Namespace of each key in a page.
func listNamespaces(data []byte) (namespaces []uint32, err error) {
	for len(data) > 0 {
		if len(data) < idOffset || len(data) < idOffset+int(data[idLengthOffset]) {
			return nil, errMalformed
		}
		namespace, _ := parseOrigin(binary.BigEndian.Uint32(data))
		namespaces, data = append(namespaces, namespace), data[idOffset+len(parseID(data)):]
	}
	return namespaces, nil
}

// restoreKeys returns the hash of each key's ID.
func (t *Table) restoreKeys(pages []*paged.Page) (hashes []uint32, err error) {
	t.keys = paged.NewStream(0, pages)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	namespacesByPage := make([][]uint32, len(pages))
	for i, page := range pages {
		group.Go(func() (err error) {
			namespacesByPage[i], err = listNamespaces(page.Data)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	firstNumbers := make([]Number, len(pages))
	for i, namespaces := range namespacesByPage {
		firstNumbers[i] = Number(t.Count())
		t.count.Add(uint32(len(namespaces)))
		var current *members
		for position, namespace := range namespaces {
			if position == 0 || namespace != namespaces[position-1] {
				current = t.namespaces.getMembers(namespace)
			}
			current.addNumber(firstNumbers[i] + Number(position))
		}
	}
	t.rows.grow(t.Count())
	hashes = make([]uint32, t.Count())
	for i, page := range pages {
		group.Go(func() error {
			for number, offset := firstNumbers[i], 0; offset < len(page.Data); number++ {
				id := parseID(page.Data[offset:])
				restored := t.getRow(number)
				restored.key, restored.origin = paged.GetLocation(uint64(i), offset), binary.BigEndian.Uint32(page.Data[offset:])
				hashes[number] = t.index.hashID(id)
				offset += idOffset + len(id)
			}
			return nil
		})
	}
	return hashes, group.Wait()
}

// insertAll starts goroutines that fill an empty index, given the hash of each Number.
// It groups the slots by shard first, because one shard fits in a core's cache.
func (x *index) insertAll(group *sync.WaitGroup, hashes []uint32) {
	workerCount := min(runtime.GOMAXPROCS(0), 8)
	for worker := range workerCount {
		group.Go(func() {
			begin, end := worker*shardCount/workerCount, (worker+1)*shardCount/workerCount
			var slotsByShard [shardCount][]slot
			for shardNumber := begin; shardNumber < end; shardNumber++ {
				slotsByShard[shardNumber] = make([]slot, 0, len(hashes)/shardCount*17/16)
			}
			for number, hash := range hashes {
				if shardNumber := getShardNumber(hash); begin <= shardNumber && shardNumber < end {
					slotsByShard[shardNumber] = append(slotsByShard[shardNumber], newSlot(hash, Number(number)))
				}
			}
			for shardNumber := begin; shardNumber < end; shardNumber++ {
				x.shards[shardNumber].reserveSlots(len(slotsByShard[shardNumber]))
				for _, inserted := range slotsByShard[shardNumber] {
					x.insertSlot(inserted)
				}
			}
		})
	}
}

// restoreJournal finds the latest record of each key, and decodes only that one.
func (t *Table) restoreJournal(pages []*paged.Page) error {
	records := t.journal.records
	latest := make([]paged.Location, t.Count())
	for i, page := range pages {
		for input := (decoder{data: page.Data}); len(input.data) > 0; {
			location := paged.GetLocation(records.GetFirstPageNumber()+uint64(i), len(page.Data)-len(input.data))
			body := input.readRecord()
			tag := body.readVarint()
			if body.hasFailed || tag > uint64(len(latest)) {
				return fmt.Errorf("%w: the journal's record at location %d", errMalformed, location)
			}
			if tag != closedBucketsTag {
				latest[tag-1] = location
			}
		}
	}
	for _, location := range latest {
		if location == 0 {
			continue
		}
		input := decoder{data: records.Read(location)}
		if _, err := t.restoreKeyBody(input.readRecord()); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) restoreDirtyKeys(input decoder) error {
	for len(input.data) > 0 {
		number, err := t.restoreKeyBody(input.readRecord())
		if err != nil {
			return err
		}
		if len(t.journal.dirtyKeys) == maxDirtyKeys {
			return errMalformed
		}
		t.markDirty(number)
	}
	return nil
}

func (t *Table) restoreKeyBody(body decoder) (Number, error) {
	tag := body.readVarint()
	if tag == closedBucketsTag || tag > uint64(t.Count()) {
		return Absent, errMalformed
	}
	number := Number(tag - 1)
	restored := t.getRow(number)
	restored.head = body.readVarint()
	restored.readableHead.Store(restored.head)
	for restored.firstWindow != noWindow {
		t.windows.removeWindow(&restored.firstWindow)
	}
	for link := &restored.firstWindow; len(body.data) > 0; {
		var w window
		copy(w.currency[:], body.readBytes(uint64(len(receipt.Currency{}))))
		w.closed, w.open = paged.Location(body.readVarint()), Bucket{body.readVarint(), body.readVarint()}
		link = &t.windows.insertWindow(link, w).next
	}
	if body.hasFailed {
		return Absent, fmt.Errorf("%w: the record of key %d", errMalformed, number)
	}
	return number, nil
}
