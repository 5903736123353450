# A joiner's latency, and the time until it is complete

## One request for chunks and branches

While each receipt needed a joiner, 2% of old IDs raised the p99 from 161 ms at 10^6 entries to 592 ms at 10^8. A record is verified by the digest in its parent, so the joiner fetched one level after another.

It now lists what it lacks, from the root downwards, and sends that list to one peer. Any prefix of the response can be verified. I did not put the entries into the answers:
six peers would send what one suffices for, and none knows which branches the joiner has.

With the same workload the p99 at 10^8 is now 281 ms, against 249 ms without old IDs. The syncs after a fetch also run concurrently, and omit the table of chunks, which the backfill keeps dirty. I did not measure the two changes separately.

## Old blocks

The backfill fetched one response of blocks in each round trip, which was 20 MB/s on any link, because only its child authenticates a block.

| Option | Verdict |
|---|---|
| Fetch the headers first, and then the ranges in parallel. | Not built. The headers are serial too, and a block of ordinary traffic is not much larger than its header. |
| Fetch ranges without an anchor, and link them afterwards. | Not built. A peer that sends a consistent false chain is never blamed, and forces each range to be fetched again. |
| **Send the requests ahead, and let each response wait for the digest from the one above.** | 105 MB/s on 1 Gbit/s, and 10 MB/s on 100 Mbit/s, beside the payouts. A false response is still blamed on its sender. |

A request must fit in one response, so its number of blocks follows their recent size. After a short response the later requests are dropped, and the window is halved.

Ten years have about 10^10 blocks. Their certificates would take 29 days of CPU time at an assumed 250 µs each, so the backfill verifies and keeps one in 64 blocks, or one for each response, as a catch-up does.

I first let each open request reserve its time at the pacer. At the lowest rate, a repair or a fall of the rate would have waited for 3 s behind them. I found that by reading. Only one request for blocks now has a reservation.

## Entries from the peers

The entries arrived at 56 MB/s, and I suspected the joiner. It used 1.8 cores. The servers are the likelier limit: each answers one peer's requests in order, and the benchmark leaves only two honest ones.
One server took 0.56 µs to read an entry, and as long to compress it. Compressing four pieces at a time lowered the second part to 0.31 µs on four busy cores.
The next run at 10^8 was no faster, at 21 to 60 MB/s, but it had half the cores and shared its disk with another cluster. So the gain is unproven, and I have no run with six honest servers.

## The index

The restore from ID lists was bound by the flushes of the index, and the filters took 45% of the index's CPU time. Nothing searches a joiner's main index, so it now has no filters and merges three runs at a time until the entries are fetched.
The old blocks are fetched during its last merges. These are single runs of `BenchmarkBackfill` with 10^8 pairs on four cores.

| Memory for filters | Bulk load | Insertion | Until searches are fast | CPU time for a pair | Bytes written for a pair |
|---|---|--:|--:|--:|--:|
| 4 GiB | no | 23.6 s | 43.3 s | 873 ns | 109 |
| 4 GiB | yes | 9.2 s | 28.5 s | 351 ns | 81 |
| 2 MiB | no | | 20.5 s | 394 ns | 95 |
| 2 MiB | yes | | 25.4 s | 298 ns | 97 |

So it gains nothing with the scaled-down memory of the large-log benchmark, where few runs get a filter anyway. I had expected the ordinary rule to write 350 bytes a pair there, as in a growing log. But merges that are behind take more runs at a time.
The first two rows are what a real party has.

**The archive does not reach the speed of the link,** which would be 5 million entries a second. `BenchmarkArchive` restored 10^8 entries at 2.7, 2.0 and 1.8 million a second, on four cores with a busy disk and without payouts.
That includes the last merges and all filters. The earlier 2.2 million were measured with 8 million entries, which need no merge of a partition, so the estimate for ten years has not improved. A pair passes through about 9 merges in ten years, at about 80 ns each, and six of those are merges of partitions, which run one at a time.
That is about 2 million entries a second on one core. Merging several partitions at a time would need more free space, and was not built.

## Other checks

- **A joiner signs no absence.** `serveAbsence` signs only after `FindRequest` has returned no entry and no error. A joiner returns an error for any ID that it has not logged itself, and reads its state before the search. So it can withhold a statement, but not sign a false one. `TestJoiner` checks the 503 of that lookup.
- **The store's shape.** `Store` has 31 methods of its own and one mutex. With those of its four embedded components, its callers see 59.
- **The removed tests of `store archive`.** [The review](review-archive.md#the-removed-tests-of-store-archive) has restored three. The three cases that remain without a test are of mechanisms that no longer exist.
- **`TestOldDataInS3`** took 227 s on four busy cores. Building the history and seven uploads take 72 s of that, and `store check` and the audit 34 s, all bound by the processors. The rest is waiting:
  32 s for the lifetime of an envelope before a deletion, 18 s for a key's chain at 50 ms a read, 15 s with a paused bucket, and 43 s for the archivers' interval of 10 s and their backoffs. The test runs the production binary, so I left those.

## The last runs with payouts

Each is one run at 6,000 requests/s on 16 cores with AVX2. To save time, I ran the two smaller sizes beside the backfill of 10^8, on one disk. That was a mistake: I cannot separate its effect from that of the size.
My timeout of 255 s then ended the largest run before it printed its latencies, so its times are from the replica's log.

| Payouts in the log | 10^6 | 10^7 | 10^8 |
|---|--:|--:|--:|
| a killed replica counts again | 0.60 s | 0.96 s | 0.67 s |
| p99 of seven parties, beside old IDs and monitors | 161 ms | 2,911 ms, and 273 of 1,200 old requests were not sent on time | 379 ms, alone, just after the log was written |
| peak memory in that run | 264 MiB | 287 MiB | 277 MiB |
| a party with an empty disk counts again | 1.6 s | 1.6 s | |
| p99 while every receipt needs it; with 2% of old IDs | 159; 230 ms | 307; 379 ms | |
| p99 of the same five parties once it is complete | 158 ms | 228 ms | |
| it has its index; it has all blocks | 7.4 s; 9.6 s | 23 s; 34 s | 176 s; 234 s |

I suspect the shared disk for the 2.9 s, but did not measure it. An earlier run at 10^7, beside the writing of the largest log, had a p99 of 654 ms while every receipt needed the joiner, and was complete after 50 s.
So the backfill is not free: while it runs, the p99 is 50 to 110 ms above that of the complete party. About 30 ms of that are the joiner's questions.
