# Snapshots in pages, and a table for ten million keys

## Problem

Each snapshot encoded the whole state on the sequencing goroutine, and wrote all of it. With 200,000 keys that was 52 MB and a stall of 70 to 991 ms, and ten million would have been 2.6 GB.
A snapshot followed each 32,768 entries, which is three a second at 100,000 payouts/s. Each key was also several objects with pointers, in the ledger, the state machine and the tree.

## What a snapshot writes

The first design was copy-on-write pages of 256 KiB, with the fields that payouts change apart from the others. It was not built, because counting the pages was enough.
With a million active keys among ten million and a Zipf exponent of 1.1, a second at 100,000 payouts/s changes about 24,000 keys.

| Option | Written for that second | Why |
|---|--:|---|
| Copy-on-write pages, with heads and spending apart | 80 MB of heads, and up to 700 MB of buckets (computed) | Those keys touch all 305 pages of the heads, and nearly all 2,700 of the buckets. |
| The same, with closed buckets in pages of their own | 96 MB (computed) | The heads and the open buckets remain. They grow with the number of keys, and each changed page is also copied on the sequencing goroutine. |
| Pages of 4 KiB | 57 MB, and a list of 20,000 digests (computed) | About 14,000 of the heads' pages change. |
| A cadence that follows the dirty bytes | the same bytes, less often | A restart replays correspondingly more, so it still grows with the number of keys. |
| **A journal of changed keys, with a sweep** | **3.6 MB**, or 8.9 MB with uniform traffic (measured) | It depends only on the number of payouts. |

The package comment of `keytable` describes the journal. These decisions shaped it.

- **A snapshot does not change the journal.** The keys that have changed since their last records, at most 4,096, are encoded in the snapshot's root, and a restore marks them as changed again.
  If a snapshot flushed them, a party that takes one more, as tests and tools do, would have other pages ever after. With 2,000 keys no flush ever happens, and snapshots write 0.05 MB/s of the table.
- **The journal is also the memory of the closed buckets.** So no allocator is needed, a restart uses the pages as it has read them, and a damaged page of the newest snapshot can be written again from memory.
- **Closing a bucket writes only that bucket**, with the location of the earlier ones. The first idea rewrote the key's window. All buckets close at the same quarter hour, so that would have written
  about 200 MB/s for ten seconds, by my estimate. The highest second at such a boundary now writes 4.3 MB, or 12.7 MB with uniform traffic.
- **Expiry changes nothing that the journal has.** It only updates a cached sum. Otherwise a restored party, which has not yet looked at a window, would write other records than one that has.
- **The sweep writes two bytes for each new one.** The journal is then at most 1.5 times the live data. With a factor of 1 it would write a third less and need up to 350 MB more memory. That was not measured.
- **The first block of version 5 writes the journal again.** Parties that have restored different earlier snapshots would otherwise have different pages.
- **Independent keys, derived keys and submitters use the same table and the same rule for spending.** Snapshots before version 5 keep their bytes, which include the buckets that no call has yet found expired.
  Two random histories of 3,000 blocks from the release gave the same digest after every block, with and without restores. A shorter one is a test.

The rest of the state changes only with proposals, ceremonies and epochs. Its encoding is kept until one of those, and is made by the goroutine that writes the snapshot. A governance or ceremony envelope
waits for that goroutine, which needed no copy of the ledger. The ceremony registry changes in each block of a refresh, so it is copied instead.

With 20,000 independent keys, a snapshot stops sequencing for 3 µs, and encoding that rest takes 4 ms in the background, in one run of `BenchmarkMachine`.

## Snapshots by time

`BenchmarkChain` ran two million requests in blocks of 2,048, with 2,000 keys and the block time of 100,000 requests a second. Three rounds alternated on four cores of an idle machine.

| | Requests/s | CPU time for a request |
|---|--:|--:|
| Before: the whole state, after each 32,768 entries | 685,000, 732,000, 684,000 | 4.85, 4.69, 5.04 µs |
| Pages, at the same cadence | 725,000, 730,000, 727,000 | 4.75, 4.75, 4.81 µs |
| **Pages, and at most one snapshot a second** | 880,000, 919,000, 798,000 | 3.90, 3.68, 4.52 µs |

So the cadence gains 21% by itself, by the medians, and the pages gain nothing measurable with so few keys. The longest time between two applied blocks was 37 to 52 ms in all three. Its cause was not examined.
A comparison with 30,000 keys timed out while it generated them.

## The table

`BenchmarkTable` has ten million keys, of which a million scattered ones have signed in each of 97 buckets, or in one. These runs had three cores of a busy host.

| | 2,000 keys | 10^7 keys, 1 bucket | 10^7 keys, 97 buckets |
|---|--:|--:|--:|
| live heap | 4 MiB | 1,169 MiB | 1,955 MiB |
| pages, and those of the journal | 6, 4 | 1,299, 134 | 2,872, 1,707 |
| `Capture`, which stops sequencing | 0.3 ms | 2.0 ms | 2.1 ms |
| `Restore`, without reading the files | 1 ms | 1.1 s | 2.0 s |
| snapshot bytes at 100,000 payouts/s, Zipf and uniform | 0.05 MB/s | 2.8, 7.8 MB/s | 3.6, 8.9 MB/s |
| serial time for a payout, Zipf and uniform, before the next change | 39, 52 ns | 545, 943 ns | 787, 1,693 ns |

I had expected about 100 ns. The profile was nearly all cache misses, and more than half were in the flush and the sweep, whose keys had left the cache again. Two runs of each variant alternated, with two buckets.

| Serial time for a payout | Zipf | Uniform |
|---|--:|--:|
| Loading an envelope's keys in a loop of independent loads | 556, 536 ns | 1,247, 1,229 ns |
| **The same in the flush and the sweep** | 378, 345 ns | 723, 882 ns |
| That, and transparent huge pages for the arrays (not kept) | 427, 310 ns | 926, 938 ns |

`Prepare` resolves each key ID, which takes 24 ns with 2,000 keys and 300 to 390 ns with ten million, and is not serial.

## The tree's public keys

A stored request has the number of its public key instead of the key. The tree kept a slice and a map for that, which is about 1 GB for ten million keys, and each snapshot had the slice.

| Option | Cost |
|---|---|
| Store the keys inline | 32 bytes more for each entry, beside about 105. That is 12.8 TB for each party in ten years. |
| Let the tree read the key table | No memory, but no program could read an entry without restoring the state machine. |
| **The state machine passes the number, and the tree keeps only the keys, in pages** | 32 bytes for each key. |

The table keeps its public keys in the same layout, so both have the same pages. They are stored and transferred once, and share their memory after a restart.
The tree compares the key at that number with the entry's, and stores the whole key if they differ, so a wrong number cannot change an entry.

The attachment list grows with ceremonies, and a derived key has none. It stays as it was.

## A cluster

[Performance](../docs/performance.md#a-large-namespace) has the figures of `test/manykeys`. Ten million keys cost 8% of the highest rate, by the medians, and 12% more of the replicas' CPU time at 12,000/s.
The first run met every goal, so the remaining costs were not profiled in a cluster. A replica's heap grew by half before a collection, which would have been 3.3 GiB with a day's buckets. It now grows by a quarter.

With 5 million keys and the whole cluster on three cores of a busy host, one run had a restart of 0.9 s, and a party with an empty disk counted after 9.3 s. With 1.1 million that took 12.1 s,
because the party was not far enough behind for a snapshot, and derived each key again.

No cluster has run for a day. A separate program built the table with 97 buckets for each of a million keys, and saved it in a store as 1,432 MiB. With the replica's collector setting its peak was 2.46 GiB,
to which the tree's copy of the public keys would add 0.37 GiB until a restart. On three busy cores, opening that store and restoring the table took 2.3 to 2.9 s, and 2.7 to 2.9 s after evicting the files from the page cache, in three runs each.

## Pages on disk

Each page is a file, and each snapshot lists the directory to learn which are missing and which are unused. So no state about the files can be wrong, and a deleted page is written again with the next snapshot.

- **One damaged file can affect all four snapshots**, where it affected one before. A start therefore fetches such a page from a peer, and waits while fewer than four answer.
- **A test found that a damaged page outlived its snapshot.** A start fell back to an earlier snapshot, and the replay then took the damaged file for the page that it would have written. A start now removes it.
- **A page is removed one snapshot late**, because the removal of its snapshot is durable only then.
- **The first design retained two more snapshots**, for slow transfers. A download keeps its pages when the peers drop a snapshot, and needs only the difference to the next, so those were left out.
  It keeps them in memory, so a restart during the download begins again.
