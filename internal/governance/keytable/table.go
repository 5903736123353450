// Package keytable holds the active keys, with the head and the spending of each, so that
// no operation takes longer with ten million keys than with ten.
//
// Nothing that belongs to one key contains a pointer, so the garbage collector does not scan it.
// What never changes is in two streams of pages, in the order of activation. What payouts change
// is in arrays, and is copied to a third stream, the journal. A snapshot is the pages of all three.
//
// The journal gets a record of each changed key, in batches of maxDirtyKeys. For each byte of
// those, a sweep rewrites sweepFactor bytes of other keys, in the order of their numbers. A page
// is dropped once the sweep has passed every key since that page was filled. So the journal is at
// most 1 + 1/sweepFactor times the size of one record of each key, and the bytes that a snapshot
// adds depend on the number of payouts, not on the number of keys. The pages depend only on the
// sequence of calls, so replicas have the same ones whenever they take or restore snapshots.
package keytable

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/purlane/custody/internal/platform/paged"
)

// Number is the position of a key in the order of activation.
type Number uint32

// Absent is the Number of an ID that the table lacks.
const Absent Number = math.MaxUint32

// Key is the part of a key that never changes.
type Key struct {
	// ID has at most 255 bytes. In a result of Get it aliases the table, and must not be changed.
	ID              []byte
	PublicKey       [32]byte
	ActivationIndex uint64
	// Namespace is 0 for an independent key, which has an Ordinal instead. Both are below 2^31.
	Namespace, Ordinal uint32
}

// The record of a Key is its origin (4), its activation index (8), and its ID after a length (1).
const (
	activationOffset = 4
	idLengthOffset   = activationOffset + 8
	idOffset         = idLengthOffset + 1
	// derivedFlag marks an origin that is a namespace, and not an ordinal.
	derivedFlag = 1 << 31
)

// row is the fixed-size state of one key. Two share a cache line.
type row struct {
	key paged.Location
	// head is the index of the key's latest request entry, or 0. PublishHeads copies it to readableHead.
	head         uint64
	readableHead atomic.Uint64
	firstWindow  windowNumber
	// origin is a copy, so that a payout does not read the key's record.
	origin uint32
}

// Table has one writer. Find, Get, GetOrigin, GetPublicKey, GetHead and Count may run
// on any goroutine, and take no lock. The other methods belong to the writer.
type Table struct {
	keys       *paged.Stream
	publicKeys paged.PublicKeys
	rows       array[row]
	count      atomic.Uint32
	index      index

	unpublishedHeads []Number
	namespaces       namespaceSet
	windows          windowPool
	journal          journal
	// latestMS is the greatest time of any call.
	latestMS uint64
	// The remaining fields are scratch space.
	prefetched  []windowNumber
	prefetchSum uint64
	buffer      []byte
	buckets     []Bucket
}

// New returns an empty table.
func New() *Table {
	return &Table{keys: paged.NewStream(0, nil), publicKeys: paged.PublicKeys{Stream: paged.NewStream(0, nil)}, index: newIndex(), namespaces: namespaceSet{}, journal: newJournal()}
}

// Count returns the number of keys. Find may already know the key with that number.
func (t *Table) Count() int { return int(t.count.Load()) }

// Add appends a key whose ID the table lacks. Other goroutines can find it at once.
func (t *Table) Add(key Key) Number {
	number := Number(t.count.Load())
	if len(key.ID) > math.MaxUint8 || max(key.Namespace, key.Ordinal, uint32(number)) >= derivedFlag {
		panic(fmt.Sprintf("keytable: key %d with ID %q, namespace %d and ordinal %d is out of range", number, key.ID, key.Namespace, key.Ordinal))
	}
	origin := key.Ordinal
	if key.Namespace != 0 {
		origin = derivedFlag | key.Namespace
	}
	t.buffer = binary.BigEndian.AppendUint32(t.buffer[:0], origin)
	t.buffer = binary.BigEndian.AppendUint64(t.buffer, key.ActivationIndex)
	t.buffer = append(append(t.buffer, byte(len(key.ID))), key.ID...)
	t.rows.grow(int(number) + 1)
	added := t.getRow(number)
	added.key, added.origin = t.keys.Append(t.buffer), origin
	t.publicKeys.Append(key.PublicKey[:])
	t.namespaces.getMembers(key.Namespace).addNumber(number)
	t.index.insertSlot(newSlot(t.index.hashID(key.ID), number))
	t.count.Add(1)
	return number
}

func (t *Table) getRow(number Number) *row { return t.rows.get(uint32(number)) }

func (t *Table) readKey(number Number) []byte { return t.keys.Read(t.getRow(number).key) }

func parseID(encoded []byte) []byte {
	end := idOffset + int(encoded[idLengthOffset])
	return encoded[idOffset:end:end]
}

func parseOrigin(origin uint32) (namespace, ordinal uint32) {
	if origin >= derivedFlag {
		return origin - derivedFlag, 0
	}
	return 0, origin
}

// Get returns the key with the given number.
func (t *Table) Get(number Number) Key {
	encoded := t.readKey(number)
	key := Key{ID: parseID(encoded), PublicKey: t.GetPublicKey(number), ActivationIndex: binary.BigEndian.Uint64(encoded[activationOffset:])}
	key.Namespace, key.Ordinal = t.GetOrigin(number)
	return key
}

// GetOrigin returns the Namespace and Ordinal of Get.
func (t *Table) GetOrigin(number Number) (namespace, ordinal uint32) {
	return parseOrigin(t.getRow(number).origin)
}

// GetPublicKey returns the PublicKey of Get.
func (t *Table) GetPublicKey(number Number) [32]byte { return *t.publicKeys.Get(uint32(number)) }

// GetHead returns the published index of the key's latest request entry, or else its ActivationIndex.
func (t *Table) GetHead(number Number) uint64 {
	return t.resolveHead(number, t.getRow(number).readableHead.Load())
}

func (t *Table) resolveHead(number Number, head uint64) uint64 {
	if head == 0 {
		return binary.BigEndian.Uint64(t.readKey(number)[activationOffset:])
	}
	return head
}

// ReplaceHead makes index the key's head, and returns the previous one. GetHead
// returns index only after PublishHeads, so that no reader names an entry before it exists.
func (t *Table) ReplaceHead(number Number, index uint64) (previousIndex uint64) {
	changed := t.markDirty(number)
	previousIndex, changed.head = t.resolveHead(number, changed.head), index
	t.unpublishedHeads = append(t.unpublishedHeads, number)
	return previousIndex
}

// PublishHeads shows the results of ReplaceHead to GetHead.
func (t *Table) PublishHeads() {
	for _, number := range t.unpublishedHeads {
		changed := t.getRow(number)
		changed.readableHead.Store(changed.head)
	}
	t.unpublishedHeads = t.unpublishedHeads[:0]
}
