# Request ID index

## Problem

Every request ID is unique for ever, so each of seven replicas looks up every request among 10^9 or more earlier
ones and then inserts it. Nearly every lookup misses. Filters for 10^9 IDs need over 1 GiB, so they cannot all be
in memory. The budget for all of storage is about 4 µs of CPU per request.

## Options

Both store pairs of a keyed 48-bit fingerprint and a 48-bit log index, behind the `fingerprintIndex` interface.

1. **Pebble v2.1.7**, set up in its favour: no write-ahead log, no compression, a 32 MiB memtable, a 256 MiB cache,
   10-bit Bloom filters on all levels, sorted batches, one iterator per batch, and no second lookup at apply time.
2. **Sorted runs of fixed-width pairs.** Fingerprints are uniform, so a pair's page follows from its value and no
   table of pages is needed. There are no deletions, values or ranges to support.

The benchmark looks up and inserts batches of 512 random fingerprints, from empty. CPU is that of the whole
process, merges included. The two alternated three times with 10 million pairs, on a shared 32-core AMD EPYC
virtual machine with `GOMAXPROCS=8` and all files in the page cache.

| | CPU per request, three runs | Stored | Written |
|---|---|---|---|
| Pebble | 6.6, 7.4, 7.2 µs | 22.7 B | 110–112 B |
| Sorted runs | 0.76, 0.58, 0.60 µs | 15.7 B | 51 B |

Pebble alone exceeds the budget for all of storage, so the runs were chosen, at the price of about 700 lines of our
own. Pebble is in commit 99ca8ad, as `internal/storage/pebbleindex`, and 79a7496 removes it. It was only
benchmarked, never wired into recovery, and not tuned beyond the settings above. Its run at 40 million pairs was
abandoned when the machine ran out of memory for an unrelated reason.

At 10 million pairs every run still has a filter, which flatters the runs. At 40 million they cost 1.08 µs and
14.5 B. At 200 million they cost 2.8 µs, 14.3 B stored and 100 B written, with the machine heavily oversubscribed.
With the other 1.8 µs of storage, that is already above the budget; the reads of runs without filters are the likely cause
and the next thing to profile.

## At 9 × 10^8 IDs

An 8-core machine with 24 GB of free disk and 31 GiB of memory, so the index fitted the page cache. A run to 10^9 failed after 31 minutes, at
roughly 9.3 × 10^8, with a full disk: merging the largest run needs as much free space again as the index has. I had not allowed for that.

The run to 9 × 10^8 took 23 minutes. CPU a lookup and insert was 5.4 µs on average and 6.5 µs in the last 5%; in the failed run two thirds of
it was system time, which fits one read for each run without a filter. The longest insert of a batch was 48 ms, peak RSS 197 MiB, and there were
9 runs of 14.2 bytes an ID, with 141 bytes written for each. At 12,000 requests/s that is 0.08 cores, so it was left alone.

## Design notes

- **The index only nominates candidates.** Each one is compared with the full ID in the entry. At 10^10 entries, one
  new ID in 28,000 hits a 48-bit fingerprint, which costs one entry read. The test uses a real collision, found by
  a birthday search of 23 million IDs under the zero key.
- **So it may run ahead of the snapshot.** After a crash it can hold pairs for entries that do not exist yet, and the
  replay inserts them again. Both are harmless, so it needs no write-ahead log and no rollback, and keeps its own
  manifest. A snapshot only waits until the index has flushed.
- **A probe records how many insertions it covered.** Resolving it searches the memtables and any run with later
  insertions, so it is exact at any age, and normally touches no file.
- **Two merge rules.** A run with a filter costs a lookup one cache miss, so it waits until newer runs have three
  times its size. A run without one costs a read, so it absorbs newer runs at a quarter of its size. Each merge
  has its own goroutine, so a merge of 10^9 pairs does not hold back small ones or the writer.

## Weaknesses

- At 10^9 IDs, the merge rule allows up to three runs without filters, so up to three reads per request, not one.
  With an index of 14 GB that does not fit the page cache, 12,000 requests/s then need up to 36,000 reads/s. That
  case has not been measured. Absorbing at an eighth would save a read and about double those runs' write volume.
- The writer does wait if eight memtables are unflushed, which bounds memory when the disk cannot keep up. The
  longest insert of a batch was 11 to 20 ms at 10 million pairs and 93 ms at 40 million, on a loaded machine, with
  the benchmark inserting over a million pairs a second; the cause was not isolated.
