package keytable

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const startMS uint64 = 1_800_000_000_000

var (
	euro       = receipt.Currency([]byte("EUR"))
	currencies = []receipt.Currency{receipt.Currency([]byte("USD")), euro, receipt.Currency([]byte("GBP"))}
)

func buildKey(number int) Key {
	id := fmt.Appendf(nil, "merchant-%07d", number)
	key := Key{ID: id, PublicKey: sha256.Sum256(id), ActivationIndex: uint64(number), Namespace: uint32(number % 3)}
	if key.Namespace == 0 {
		key.Ordinal = uint32(number / 3)
	}
	return key
}

func newTable(keyCount int) *Table {
	table := New()
	table.Canonicalize(0)
	for number := range keyCount {
		table.Add(buildKey(number))
	}
	return table
}

func restoreTable(table *Table) *Table { return assert.RequireValue(Restore(table.Capture())) }

func hasSameCapture(first, second *Table) bool {
	return new(first.Capture()).Equal(new(second.Capture()))
}

func TestFindReturnsEachKeyBeforeAndAfterRestore(t *testing.T) {
	const keyCount = 30_000
	original := newTable(keyCount)
	for _, table := range []*Table{original, restoreTable(original)} {
		for expected := range keyCount {
			key := buildKey(expected)
			number, _ := table.Find(key.ID)
			if int(number) != expected || fmt.Sprint(table.Get(number)) != fmt.Sprint(key) || table.GetHead(number) != key.ActivationIndex {
				t.Fatalf("key %s has number %d, expected %d", key.ID, number, expected)
			}
		}
		if listed := table.ListInNamespace(1, keyCount/3-2, 5); !slices.Equal(listed, []Number{keyCount - 5, keyCount - 2}) {
			t.Errorf("the last keys of namespace 1 are %v", listed)
		}
		if number, found := table.Find(buildKey(keyCount).ID); found || number != Absent || table.CountInNamespace(2) != keyCount/3 {
			t.Errorf("an absent ID has number %d, and namespace 2 has %d keys", number, table.CountInNamespace(2))
		}
	}
}

func TestReadersFindEveryCountedKeyWhileTheTableGrows(t *testing.T) {
	const keyCount = 30_000
	table := newTable(1)
	var readers sync.WaitGroup
	readers.Go(func() {
		for count := 0; count < keyCount; {
			count = table.Count()
			key := buildKey(rand.IntN(count))
			if number, found := table.Find(key.ID); !found || table.GetPublicKey(number) != key.PublicKey || table.GetHead(number) < key.ActivationIndex {
				t.Errorf("key %s is absent or wrong among %d keys", key.ID, count)
				return
			}
		}
	})
	for number := 1; number < keyCount; number++ {
		table.ReplaceHead(table.Add(buildKey(number)), keyCount)
		table.PublishHeads()
	}
	readers.Wait()
}

func TestHeadIsHiddenUntilPublished(t *testing.T) {
	table := newTable(8)
	if first, second := table.ReplaceHead(7, 20), table.ReplaceHead(7, 21); first != 7 || second != 20 || table.GetHead(7) != 7 {
		t.Errorf("previous heads are %d and %d, and the readable one is %d; expected 7, 20 and 7", first, second, table.GetHead(7))
	}
	table.PublishHeads()
	if head := table.GetHead(7); head != 21 {
		t.Errorf("head is %d, expected 21", head)
	}
}

func TestWindowBoundsTheExactTotal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table := newTable(1)
	var payouts []Bucket
	sumSince := func(firstMS uint64) (total uint64) {
		for _, payout := range payouts {
			if payout.LastMS >= firstMS {
				total += payout.MinorUnits
			}
		}
		return total
	}
	for nowMS := startMS; len(payouts) < 5000; nowMS += random.Uint64N(1 << random.IntN(24)) {
		exact, slack := sumSince(nowMS-windowMS), sumSince(nowMS-windowMS-bucketMS)
		if total, bucketCount := table.GetSpent(0, euro, nowMS), len(table.ListBuckets(0, euro)); total < exact || total > slack || bucketCount > 97 {
			t.Fatalf("total is %d in %d buckets, expected %d to %d", total, bucketCount, exact, slack)
		}
		payouts = append(payouts, Bucket{nowMS, 1 + random.Uint64N(1000)})
		table.AddSpending(0, receipt.Amount{Currency: euro, MinorUnits: payouts[len(payouts)-1].MinorUnits}, nowMS)
	}
}

func TestWindowDoesNotOverflow(t *testing.T) {
	table := newTable(1)
	for number := range uint64(5000) {
		nowMS := number * bucketMS / 40
		table.AddSpending(0, receipt.Amount{Currency: euro, MinorUnits: MaxTotal - 1}, nowMS)
		if total := table.GetSpent(0, euro, nowMS); total < MaxTotal-1 {
			t.Fatalf("total is %d after %d payouts", total, number+1)
		}
	}
}

// modelWindow is the plain form of a window.
type modelWindow []Bucket

func (w *modelWindow) getSpent(nowMS uint64) (total uint64) {
	*w = slices.DeleteFunc(*w, func(bucket Bucket) bool { return bucket.LastMS+windowMS < nowMS })
	for _, bucket := range *w {
		total += bucket.MinorUnits
	}
	return total
}

func (w *modelWindow) addSpending(nowMS, minorUnits uint64) {
	if len(*w) == 0 || (*w)[len(*w)-1].LastMS/bucketMS != nowMS/bucketMS {
		*w = append(*w, Bucket{})
	}
	last := &(*w)[len(*w)-1]
	last.LastMS, last.MinorUnits = nowMS, last.MinorUnits+minorUnits
}

// One table is restored again and again, and the other never. Four days pass, so buckets and windows expire.
func TestRestoredTableMatchesTheOriginalAndTheModel(t *testing.T) {
	const stepCount, restoreInterval = 400_000, 9_973
	random := rand.New(rand.NewPCG(2, 0))
	tables := []*Table{newTable(6000), newTable(6000)}
	heads, windows := map[Number]uint64{}, map[Number]*[3]modelWindow{}
	nowMS := startMS
	for step := range uint64(stepCount) {
		nowMS += random.Uint64N(8 * windowMS / stepCount)
		number, currencyIndex := Number(random.IntN(1+random.IntN(tables[0].Count()))), random.IntN(1+random.IntN(len(currencies)))
		if windows[number] == nil {
			heads[number], windows[number] = uint64(number), new([3]modelWindow)
		}
		amount, model := receipt.Amount{Currency: currencies[currencyIndex], MinorUnits: random.Uint64N(1 << random.IntN(40))}, &windows[number][currencyIndex]
		action, expectedTotal := random.IntN(200), model.getSpent(nowMS)
		for _, table := range tables {
			if total := table.GetSpent(number, amount.Currency, nowMS); total != expectedTotal {
				t.Fatalf("step %d: key %d has spent %d, expected %d", step, number, total, expectedTotal)
			}
			switch action {
			case 0:
				table.ClearSpending(number)
			case 1:
				table.Add(buildKey(table.Count()))
			default:
				table.AddSpending(number, amount, nowMS)
				if previous := table.ReplaceHead(number, 1e6+step); previous != heads[number] {
					t.Fatalf("step %d: key %d has head %d, expected %d", step, number, previous, heads[number])
				}
				table.PublishHeads()
			}
		}
		if action == 0 {
			clear(windows[number][:])
		} else if action > 1 {
			heads[number] = 1e6 + step
			model.addSpending(nowMS, amount.MinorUnits)
		}
		if step%restoreInterval == 0 {
			if !hasSameCapture(tables[0], tables[1]) {
				t.Fatalf("step %d: the restored table has another capture", step)
			}
			tables[1] = restoreTable(tables[1])
		}
	}
	if records := tables[0].journal.records; records.GetFirstPageNumber() < 20 || records.CountFullPages() > 6 {
		t.Errorf("journal has %d full pages from page %d, expected at most 6 after many were dropped", records.CountFullPages(), records.GetFirstPageNumber())
	}
}

func TestCanonicalizeRemovesTheTracesOfARestoreThroughBuckets(t *testing.T) {
	const keyCount = 5000
	random := rand.New(rand.NewPCG(3, 0))
	original, restored := New(), New()
	for number := range keyCount {
		original.Add(buildKey(number))
		restored.Add(buildKey(number))
	}
	nowMS := startMS
	for range 100_000 {
		nowMS += random.Uint64N(4000)
		original.AddSpending(Number(random.IntN(keyCount)), receipt.Amount{Currency: euro, MinorUnits: 5}, nowMS)
	}
	for number := range Number(keyCount) {
		for _, bucket := range original.ListBuckets(number, euro) {
			restored.AddSpending(number, receipt.Amount{Currency: euro, MinorUnits: bucket.MinorUnits}, bucket.LastMS)
		}
	}
	for number := range Number(keyCount) {
		if expected, actual := original.ListBuckets(number, euro), restored.ListBuckets(number, euro); !slices.Equal(expected, actual) {
			t.Fatalf("key %d has buckets %v, expected %v", number, actual, expected)
		}
	}
	original.Canonicalize(nowMS)
	restored.Canonicalize(nowMS)
	if !hasSameCapture(original, restored) {
		t.Error("the tables have different captures")
	}
}

func TestSnapshotBytesDoNotGrowWithTheNumberOfKeys(t *testing.T) {
	const payoutCount, maxBytesPerPayout = 200_000, 80
	for _, keyCount := range []int{10_000, 300_000} {
		table, random := newTable(keyCount), rand.New(rand.NewPCG(4, 0))
		for index := range uint64(payoutCount) {
			number := Number(random.IntN(keyCount))
			table.AddSpending(number, receipt.Amount{Currency: euro, MinorUnits: 12345}, startMS)
			table.ReplaceHead(number, 1e6+index)
		}
		records := table.journal.records
		if byteCount := (records.GetFirstPageNumber() + uint64(records.CountFullPages())) * paged.MaxPageSize; byteCount > payoutCount*maxBytesPerPayout {
			t.Errorf("%d payouts with %d keys wrote %d bytes, expected at most %d for each", payoutCount, keyCount, byteCount, maxBytesPerPayout)
		}
	}
}

func FuzzRestore(f *testing.F) {
	table := newTable(3)
	table.AddSpending(1, receipt.Amount{Currency: euro, MinorUnits: 5}, startMS)
	table.AddSpending(1, receipt.Amount{Currency: euro, MinorUnits: 6}, startMS+bucketMS)
	snapshot := table.Capture()
	pages := snapshot.Pages
	f.Add(snapshot.Root, pages[0].Data, pages[2].Data)
	f.Fuzz(func(t *testing.T, header, keyPage, journalPage []byte) {
		restored, err := Restore(paged.Snapshot{Root: header, Pages: []*paged.Page{{Data: keyPage[:min(len(keyPage), paged.MaxPageSize)]}, pages[1], {Data: journalPage[:min(len(journalPage), paged.MaxPageSize)]}}})
		if err != nil {
			return
		}
		for number := range Number(restored.Count()) {
			if _, found := restored.Find(restored.Get(number).ID); !found {
				t.Fatalf("key %d is not in the index", number)
			}
		}
		if !hasSameCapture(restored, restoreTable(restored)) {
			t.Fatal("a second restore changes the capture")
		}
	})
}
