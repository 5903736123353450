# The archive, and one read path

This builds packages A, C, F and K of [A log for ten years](ten-year-log.md). The figures are from three cores of a busy virtual machine, and from one run unless more are given.

## Problem

`store archive` moved only blocks, by hand, to a directory that nothing read. So 86 of the 184 bytes of an entry could never leave the disk, a lookup of an archived request failed, and a rebuilt party
downloaded and indexed every chunk again. Reads had three paths: the local one, one for peers, and the fetches of scans.

## The read path

A reader is a context and a reach. The store's own methods are a reader with `ReachLocal`, so no existing caller changed, and none can wait for a bucket by accident.
The design had the reach as an argument of one raw read. That would have left each caller to parse chunks, and a proof needs up to twelve dependent reads with the same reach.

- **The digests of a fetch are read before it takes a permit.** Otherwise 16 fetches of chunks could each wait for a permit for their parent.
- **A public request runs locally first,** and is repeated without its worker slot if it needs the archive. With the slot, four requests to a hanging bucket would stop every monitor.
- **A peer's requests are answered in order,** so one that waits for the bucket delays the rest. Timeouts of 200 ms and 1 s [did not bound the sum](bugs/archive-reads-delay-store-lane.md), so the server now answers "pending" and reads in the background.

## The copy of the index is a list of IDs

| Option | Bytes an entry | Restore | Cases |
|---|--:|---|---|
| Sorted pairs and tags, as designed; not built | 16, calculated | a merge of runs | The index must adopt the catalog's fingerprint key, or be discarded. It needs a second run format and a second copy for old spellings. |
| **Request IDs in log order** | 17.0 for random UUIDs | 2.3, 2.0 and 2.3 million entries/s | none: the scan that builds every index reads a list instead of 256 chunks |
| No copy: the chunks | 82.5 | 1.1 million entries/s in three runs, without a network | |

`BenchmarkArchive` has 8.4 million entries, and alternates the two restores. A list gains a factor of two in CPU time and five in bytes. At 100 MB/s, with the branches, that is 4.7 against 1.1 million entries/s.

The list is worse in two ways. Its restore inserts every pair into the index, so it is bound by CPU and not by the link: 2.2 million entries/s are 5 hours for one year and 50 for ten, where the design calculated 2.3 and 23.
That is extrapolated from a small index, whose merges are cheap. And a damaged run is rebuilt from the whole list, not from a sixteenth. Both happen in the background while the party counts.

Each list has an HMAC over its subtree hash, so the catalog needs no digest of it, and a list of another history fails by itself. The key is random and is in the catalog, so a new secret rewrites one object.

## Other departures from the design

| Design | Built | Why |
|---|---|---|
| The catalog has ranges of the chain's segments, and one block. | It has the digest and time of each segment's last block: 41 bytes, or 6 MB in ten years. | Any segment can then be verified alone, and no deletion depends on the time in an unauthenticated local block. |
| A rebuilt party takes the chain's segments once its backfill links down to them. | It takes them at once, marks the last as unverified, and deletes a block only while all segments above it are verified. | The ordinary upload then makes that check, and a mismatch spreads downwards by itself. |
| The verification before a deletion is skipped if the last one is under a day old. | It is never skipped. | One case fewer. A first run reads each object twice. |
| The store refuses an `owner` with another archive ID. | A new ID only causes a listing. | Every deletion follows a read of its object, so the ID protects nothing. `init-archive` on an empty location is then the way to replace a lost archive. |
| A tag is of the index key. | It is of the canonical spelling, and each record is bound to its subtree hash. | Tags then depend on no rules. With only a checksum, another log's file would have hidden true candidates, and logged IDs twice. |
| Derived keys are not kept. | Every entry without a request ID keeps its chunk. | An activation does not say whether it is derived. Ten million scattered ones would keep 14 GB. |
| Attachments are archived. | They are not. | Every party keeps them, and they are small. |
| The scrubber and repairer treat the archive as a `Unit`. | The archiver does both, with its state in the catalog. | The previous release would take a new kind in `damaged` or `progress` for corruption. |
| The scrubber reads the archive continuously. | A pass starts at most once in 30 days. | 4 MiB/s are 10 TB of charged transfer a month, even for a small archive. |
| Nothing limits uploads. | `max_mbit` does. | A segment of chunks would fill a link of 100 Mbit/s for 7 s. I did not measure the latency of payouts with or without the limit. |

An object is staged in a local file, from the read path, so a repair is the same upload. The price is that the replica cannot free a disk that is already full, so [that needs a command](bugs/storage-archive-full-disk.md).
Uploading the local file itself would avoid that for intact segments, but then objects have two layouts and the order of their writes.

## What the tests found

`TestOldDataInS3` runs the production binary with its real limits on a history that is three days old, which a binary with a shifted `time.Now` has made. It found three faults that no test of the store could.

1. **The audit failed against a healthy bucket.** I had built the design's "503 without a permit". The audit's parallel requests took all 16 permits at all seven parties, and clients give up after three rounds of 503.
   A request now waits 250 ms for a slot and then gets 429, for which every released client backs off. The first run had passed by luck.
2. **The 503 came after the client's timeout,** 5 s against 3 s. It now comes after 2.5 s.
3. Looking for the other timeouts, I found that **a page of a key's chain could never be served:** 1,024 entries that each name the next are a minute of dependent reads. The design had missed that.
   A client whose full page fails now asks for short ones. Asking always would let one faulty party slow every walk a thousandfold. It stays slow, at one entry for two round trips to the bucket unless the key's entries share chunks.

Reading every remaining local read found two that need the chunk at an old tree size. A running replica would have proved its signers' entries under a saved checkpoint whose last chunk it had deleted,
so no signer could have restarted. And a joiner whose backfill outlasts its peers' `local_retention` would have got no more answers. The relay now drops such a checkpoint, and a peer holds that chunk.

A test of a damaged local catalog showed that the repairer fetched all deleted chunks before the archiver had read the bucket's copy. It now waits for that.

| With 50 ms added to each request of SeaweedFS, and seven parties on the three cores | Result |
|---|---|
| 100 concurrent retries of scattered deleted entries; 100 lookups | 0.6, 0.8 and 0.6 s; 0.9, 1.1 and 1.0 s |
| The audit of 1.05 million deleted entries | 11 and 9 s |
| The longest of sequential fresh payouts, 3 s before and 12 s during a pause of the bucket, without the delay | 30 and 31 ms; 20 and 35 ms; 23 and 66 ms |
| A wiped party until it is complete, without the delay | 2.9 and 2.5 s, with 9 MB from its peers and 12 MB from its archive; the chunks have 73 MB |

The store's tests start five kinds of fault at each of the bucket's 69 calls, and cut the power at each of 164 syncs. Uploading, reading back and tagging ran at 390,000 entries/s, without blocks.

## Segments of version 2, and the saved inventory

A damaged header is written again, and the records stay. For another cluster's file that would leave slots that look occupied, so the inventory would report a complete store. An intact header of another cluster, table or version
therefore empties the file. The chain is written ahead of the log, so it takes the activation from the version of its blocks and not from the rules entry.

`BenchmarkManySegments` ran on tmpfs, alternately without and with the saved file for the first row.

| Segments | Until `complete` after a start, without | With | Start | One status |
|--:|---|---|---|---|
| 1,000 | 12.6 s in all three runs | 9, 7 and 10 ms | 3 to 6 ms | 2 to 4 ms |
| 10,000 | | 0.27, 0.26 and 0.26 s | 3 to 4 ms | 6 to 8 ms |
| 100,000 | | 2.7 s in all three runs | 1 to 4 ms | 7 to 8 ms |

So `complete` still waits for one `stat` of each local file, in the background. With an archive, ten years leave about 30,000 of them.

## Not done

- Only SeaweedFS was tested, and without versioning or an object lock.
- A lookup waits 1 s for archived messages, so that no coordinator suspects the party. With slower buckets it gets `archived`.
- Anonymous readers can cause up to 48 concurrent requests to a party's bucket, which its provider charges for.
- The inventory did not cover `log/tags/` and `log/kept/` at first. Only the tags say which chunks are kept, so its first pass now reads them all: a calculated three hours for ten years.
