package keytable

import (
	"bytes"
	"slices"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
)

const (
	windowMS = 24 * 60 * 60 * 1000
	// bucketMS is the longest that a payout can count beyond windowMS.
	bucketMS = 15 * 60 * 1000
	// MaxTotal is the value at which sums of minor units saturate.
	MaxTotal uint64 = 1e18
)

// Bucket sums the payouts of one aligned interval of bucketMS.
type Bucket struct {
	// LastMS is the time of its last payout.
	LastMS, MinorUnits uint64
}

// window is an upper bound on a key's payouts of the last windowMS in one currency, in
// at most 97 buckets. A bucket counts in full until its last payout leaves the window.
type window struct {
	open Bucket
	// closed is the journal's record of the buckets before open, or 0.
	closed paged.Location
	// total is the sum of the buckets from oldestMS on. The earlier ones have expired. The
	// journal has neither field, and both are valid only if isSummed.
	total, oldestMS uint64
	// next is the key's window with the next higher currency.
	next     windowNumber
	currency receipt.Currency
	isSummed bool
}

// windowNumber is an index of windowPool.elements, plus 1.
type windowNumber uint32

const noWindow windowNumber = 0

type windowPool struct {
	elements array[window]
	length   int
	// firstFree starts the list of released windows, which next links.
	firstFree windowNumber
}

func (p *windowPool) get(number windowNumber) *window { return p.elements.get(uint32(number - 1)) }

// insertWindow stores value as the element of a list that link refers to.
func (p *windowPool) insertWindow(link *windowNumber, value window) *window {
	number := p.firstFree
	if number == noWindow {
		p.length++
		p.elements.grow(p.length)
		number = windowNumber(p.length)
	} else {
		p.firstFree = p.get(number).next
	}
	value.next, *link = *link, number
	inserted := p.get(number)
	*inserted = value
	return inserted
}

// removeWindow releases the element of a list that link refers to.
func (p *windowPool) removeWindow(link *windowNumber) {
	number := *link
	removed := p.get(number)
	*link, removed.next, p.firstFree = removed.next, p.firstFree, number
}

// findWindow returns the key's window in currency or nil, and the link at which it belongs.
func (t *Table) findWindow(owner *row, currency receipt.Currency) (found *window, link *windowNumber) {
	for link = &owner.firstWindow; *link != noWindow; link = &found.next {
		found = t.windows.get(*link)
		if found.currency == currency {
			return found, link
		}
		if bytes.Compare(found.currency[:], currency[:]) > 0 {
			break
		}
	}
	return nil, link
}

// loadBuckets returns the buckets of w that have not expired, oldest first, in scratch space.
func (t *Table) loadBuckets(w *window) []Bucket {
	t.buckets = t.journal.appendClosedBuckets(append(t.buckets[:0], w.open), w.closed)
	if expired := slices.IndexFunc(t.buckets, func(bucket Bucket) bool { return bucket.LastMS < w.oldestMS }); expired >= 0 {
		t.buckets = t.buckets[:expired]
	}
	slices.Reverse(t.buckets)
	return t.buckets
}

// expireBuckets brings w.total to timestampMS. It changes nothing that the journal has.
func (t *Table) expireBuckets(w *window, timestampMS uint64) {
	if w.isSummed && w.oldestMS+windowMS >= timestampMS {
		return
	}
	buckets := t.loadBuckets(w)
	w.total, w.oldestMS, w.isSummed = 0, timestampMS, true
	for _, bucket := range buckets {
		if bucket.LastMS+windowMS >= timestampMS {
			w.total, w.oldestMS = min(w.total+bucket.MinorUnits, MaxTotal), min(w.oldestMS, bucket.LastMS)
		}
	}
}

// GetSpent returns the key's payouts in currency of the 24 hours before timestampMS, and
// possibly those of 15 minutes more. The times of the calls for one key must not decrease.
func (t *Table) GetSpent(number Number, currency receipt.Currency, timestampMS uint64) uint64 {
	t.latestMS = max(t.latestMS, timestampMS)
	found, _ := t.findWindow(t.getRow(number), currency)
	if found == nil {
		return 0
	}
	t.expireBuckets(found, timestampMS)
	return found.total
}

// AddSpending counts a payout of at most MaxTotal towards GetSpent.
func (t *Table) AddSpending(number Number, amount receipt.Amount, timestampMS uint64) {
	t.latestMS = max(t.latestMS, timestampMS)
	w, link := t.findWindow(t.markDirty(number), amount.Currency)
	if w == nil {
		w = t.windows.insertWindow(link, window{open: Bucket{LastMS: timestampMS}, oldestMS: timestampMS, currency: amount.Currency, isSummed: true})
	}
	t.expireBuckets(w, timestampMS)
	isClosing := w.open.LastMS/bucketMS != timestampMS/bucketMS
	if isClosing {
		w.closed, w.open = t.journal.addClosedBucket(w.closed, w.open), Bucket{}
	}
	w.open = Bucket{timestampMS, min(w.open.MinorUnits+amount.MinorUnits, MaxTotal)}
	w.total = min(w.total+amount.MinorUnits, MaxTotal)
	if isClosing {
		t.sweepKeys()
	}
}

// ClearSpending forgets the key's payouts in all currencies.
func (t *Table) ClearSpending(number Number) {
	if t.getRow(number).firstWindow == noWindow {
		return
	}
	cleared := t.markDirty(number)
	for cleared.firstWindow != noWindow {
		t.windows.removeWindow(&cleared.firstWindow)
	}
}

// ListBuckets returns the key's buckets in currency that no call has found expired, oldest
// first. AddSpending restores them. The result is valid until the writer's next call.
func (t *Table) ListBuckets(number Number, currency receipt.Currency) []Bucket {
	found, _ := t.findWindow(t.getRow(number), currency)
	if found == nil {
		return nil
	}
	return t.loadBuckets(found)
}
