# Storage layout

## Problem

The log grows by 40 million requests a day and past 10^9 entries. Start time and memory must not depend on its
size. The commit path can afford one fsync, and all of storage about 4 µs of CPU per request, since seven
replicas each pay it. A proof should cost few reads, and a flipped bit must never be served or signed.

## Decisions

**Blocks are the only data synced on the commit path.** Everything else is derived, and is valid exactly as far
as one snapshot file says. Derived files hold only complete objects (256 entries, 256 hashes). The incomplete
right edge of the tree is in memory and in the snapshot. So no file is ever overwritten, a late write cannot
land on a newer tile, and recovery is truncation to lengths that follow from the snapshot's height and size.

**Leaf hashes are not stored.** For a 12-byte ID and a 16-byte message, computed from the formats:

| Option | Bytes per request | 40 million |
|---|---|---|
| Envelope 56, entry 111, offset 8, leaf hash 32, index 14 | 221 | 8.2 GiB |
| Hashes only from level 4 up, with the offsets of 16-entry chunks (2.3), and an attachment locator (7) | 190 | 7.1 GiB |
| The same with each chunk compressed by S2 (chosen, measured) | 168 | 6.3 GiB |

The price is that reading one old entry decompresses and hashes 16. That also checks the entry against the tree,
which a checksum alone would not. In a profile of the write path, encoding and compressing took 0.18 µs per
request, and hashing 0.38 µs.

Storing each bundle as gzip, ready for HTTP, was rejected without a measurement. One entry would cost the
inflation of 256, every replica would pay for deflate whether or not anyone reads, and attachment locators
would need a file of their own, because they are not part of the public bundle. The log server compresses on demand
and caches the result.

**An attachment's locator has its own CRC** (4 bytes), so one message can be read and checked without its
envelope, which may have 2 MiB.

**Corruption has one repair: delete the snapshot.** Without a snapshot, a start verifies all blocks, cuts at the
first bad one and rebuilds the rest. The first sketch had a marker file that named the damaged stream; deleting
the snapshot needs no new state and has no crash window. The weakness is the cost: one bad bit in a derived
file means a replay of the whole log, and one bad bit in an old block means fetching all later ones again.
Repairing a single chunk or block in place would be much faster, and is not built.

**The record log writes a marker after each fsync.** Checksums alone cannot separate a torn tail from damage to
a synced vote, and dropping a synced vote silently could make a replica vote twice. The marker is not itself
synced, so it costs no second fsync; after a power loss the last synced batch may lack its marker. Markers
carry a random per-file prefix because the spool holds bytes that submitters choose.

**Recovery evicts the tail from the page cache before verifying it.** After a failed fsync Linux marks the
pages clean, so a restarted process would otherwise read, and trust, blocks that the device does not have. No
test covers this, since it needs a failing block device.

## What went wrong

- The test that flips a bit in every file found that the last record of `heights` was read by nothing until the next
  block had left the cache. Open now checks it against the block's header.
- A corrupt store first reported its stop and then deleted the snapshot. A process that exited promptly would
  have restarted on the same damage. Found by reading; the order is now reversed.
- `netutil.LimitListener` hides `CloseWrite`, so a client with oversized headers got a connection reset in the
  middle of its 431. The limit is now a `ConnState` hook.
- Tiles first held only their 256 hashes, on the guess that rebuilding one would take 25 µs and not matter. At 10^8
  entries in the page cache, a random proof took 70 to 76 µs. Storing the 255 interior nodes too, for an eighth of a
  byte per entry, brought that to 33 to 38 µs in the next run. The machine was oversubscribed during both.
- The first proof benchmark at 10^9 entries, before that change, ran just after another process had pushed the store out of the page
  cache, at a load average above 200 on 32 cores. It gave 330 to 390 µs per proof on one goroutine and 11,000 to
  12,000 proofs/s over HTTP. A cold proof is three dependent reads (bundle record, chunk, level 1 tile), so
  with a log much larger than memory, random old proofs are bound by the disk and not by the CPU.

The current figures are in `docs/design/storage.md` and `docs/reference/log-api.md`.
