package keytable

// With millions of keys, almost every access misses the processor's caches. In the loops here no load
// depends on an earlier iteration, so the processor overlaps the misses. Each function stores a sum of
// what it has loaded, because the compiler removes loads whose results are unused.

// prefetchBatchSize keeps a batch of keys within the first level of the cache.
const prefetchBatchSize = 128

// Prefetch loads what a payout needs of each key, which may be Absent. The state needs its ID
// as soon as any derived key has a restriction of its own.
func (t *Table) Prefetch(numbers []Number) {
	t.prefetchWindows(numbers)
	var sum uint64
	for _, number := range numbers {
		if number != Absent {
			sum += uint64(t.publicKeys.Get(uint32(number))[0]) + uint64(t.readKey(number)[idLengthOffset])
		}
	}
	t.prefetchSum += sum
}

// prefetchWindows loads the row and the first window of each key.
func (t *Table) prefetchWindows(numbers []Number) {
	windows := t.prefetched[:0]
	for _, number := range numbers {
		if number != Absent {
			windows = append(windows, t.getRow(number).firstWindow)
		}
	}
	var sum uint64
	for _, number := range windows {
		if number != noWindow {
			// A window can span two cache lines.
			loaded := t.windows.get(number)
			sum += loaded.open.LastMS + uint64(loaded.next)
		}
	}
	t.prefetched, t.prefetchSum = windows, t.prefetchSum+sum
}

// prefetchRange loads what the sweep needs of a batch of keys from first.
func (t *Table) prefetchRange(first Number) {
	var numbers [prefetchBatchSize]Number
	for i := range numbers {
		numbers[i] = first + Number(i)
	}
	t.prefetchWindows(numbers[:min(len(numbers), t.Count()-int(first))])
	var sum uint64
	for _, number := range t.prefetched {
		if number != noWindow {
			if closed := t.windows.get(number).closed; closed != 0 {
				sum += uint64(t.journal.records.Read(closed)[0])
			}
		}
	}
	t.prefetchSum += sum
}
