# The joiner: counting before the index is complete

[A log for ten years](ten-year-log.md#rejoining-before-the-index-is-complete) has the problem, the design and its safety argument. This is what changed while the store's side was built, and the measurements.

## One live index

The design had three states. A joiner searched `ids-recent/` and asked its peers. Once the main index had reached S, it searched both indexes. At the tree size it searched only the main one.
The middle state needed probes of two indexes, a rule for dropping tallies, and a second division of the filters' memory. One of the [review's](review-ten-year-log.md) four schedules that log an ID twice was in it.

It lasts only while the backfill reads local entries: four days at the average rate are 4 × 10^8 of them, or a thousandth of the log. So the party now stays a joiner for that time, and the state is gone.
It also answers nobody before it has checked the entries that it logged on its peers' word.

The design let the writer switch between two blocks. That could wait for ever: if all parties have lost their indexes, every writer waits for answers that nobody can give. The backfill now switches by itself, under a mutex that `AppendEntries` takes. It holds that for at most 8,192 entries.

I first switched as soon as the main index had caught up. Inserting 65 million pairs at full speed left 47 runs, and a backfill of ten years would leave hundreds without filters, each a read for every fresh ID. The backfill now waits at S until the merges have ended and the filters are loaded.

## No new `progress`

The design recorded S and lists of missing ranges in `progress`, before the snapshot. But the missing entries are always those between the end of the main index and S, and the manifest of `ids-recent/` must state S anyway.
A second copy could only disagree with it. One range of missing blocks also suffices, because the backfill passes over those that are stored. So no format changes that the previous release reads.

## A short gap

The review asked that a party with a short gap should fetch it first, so that three returning parties are not joiners together. The design set that gap to 2^24 entries, which take two minutes at 100 Mbit/s, and so broke the promise of one minute.
Waiting gains no liveness: while three joiners do not count, three restoring parties would not count either, for the same time. The limit is now 2^18 entries, and only saves a second index for a gap of two seconds.

## Held chunks

Reference counts would have needed a release on every path by which an envelope leaves the mempool, and a way to rebuild them after a crash. But no block after an envelope's `not_after` applies it.
So a chunk is pinned until a durable snapshot is later than that, and nobody releases anything. A chunk that is needed again is appended again, so one hot chunk cannot pin an old segment.

A fetched branch goes straight to its table, where it must be in the end. The ceremony entries are fetched in the same way when a signer asks for them. The design fetched them all before the first block, although a party whose signer has kept its disk needs none.

## Other spellings

An upper-case UUID has two lookup keys, and a cancellation up to nine. All but the canonical one can match only an entry from before block version 5. The design kept such entries in a third index, `ids-spellings/`, which had no review. I rejected it:

- It helps only a submitter that spells UUIDs in upper case. That submitter's old entries are all in that index, so its filters need memory for all of them.
- It is a third place in which a missing pair logs an ID twice, with its own backfill, repair and copy in the archive.
- A rebuilt party must read every chunk below the activation to build it.

Never merging runs across the activation would do without a third index, but costs every ID a second read once the old runs lose their filters.

A run now begins at its first pair, and the other keys are searched only if a run begins below the activation. So a cluster that started under version 5 pays one read for any spelling.
**A cluster that was upgraded with requests misses the bound** for other spellings: an upper-case UUID costs two times 1.02 reads once the bases have no filters, and a cancellation up to nine times that figure.

## New members

The switch of an epoch used to wait until each new replica had every entry. With joiners, four changes of membership in a row could retire every party that has the old entries, if the operators ignored the gate for planned work.
So a pending joiner connects its signers only while five current parties state that they are no joiners.

## The status

The obvious rule makes each joiner after the second a problem. Two liars could then claim to be joiners, and make the gateways refuse calls although five honest parties work.
Now a joiner fails to contribute only if it reaches fewer than three parties that are none. A third joiner is reported while five other parties remain, as a failed link is.

## Pacing the backfill

A server has no limit for a party that the quorum needs, because that party's catch-up was the live traffic. A joiner's backfill is not, and it lasts for days. Six servers filled the joiner's link, and its votes waited behind them.
The party now limits its own background fetches by its own round trips. Each figure is one run on eight cores of a busy host, at 6,000 requests/s with 2% of old IDs, while every receipt needs the joiner. The first column had 10^7 entries, and the second 5 × 10^6.

| | Unpaced | Paced |
|---|---|---|
| 100 Mbit/s | 19,729 of 90,000 requests refused as `overloaded`; old IDs had a p99 of 2.1 s | no miss; p50 581 ms, p99 1,024 ms |
| 1 Gbit/s | p50 581 ms, p99 1,076 ms | p50 259 ms, p99 654 ms |

## Measurements

These runs preceded [the faster fetches](joiner-speed.md). They had 16 cores, three rounds, and the workload that [Performance](../docs/performance.md#a-long-log) describes.

| Payouts in the log | 10^6 | 10^7 | 10^8 |
|---|--:|--:|--:|
| a party with an empty disk counts again | 1.7–2.0 s | 1.5–2.2 s | 1.6–2.2 s, in two runs |
| the same with the previous release | 3.9–4.4 s | 11.7–12.3 s | not run |
| a killed replica counts again | 0.43–0.53 s | 0.57–0.69 s | 0.52–0.76 s |
| p99, beside 2% of old IDs and 500 monitors | 156–166 ms | 171–194 ms | 178–257 ms |
| p99 once each receipt needs the joiner | 173–181 ms | 240–249 ms | 242–275 ms |
| the same with 2% of old IDs | 161–166 ms | 379–398 ms | 553–592 ms |
| it has its index; it is complete | 8 s; 28 s | 20 s; 62 s | not measured |

- `BenchmarkLoad` had `-duration 12s`. The two smaller sizes ran at the same time, on 16 cores each and on one disk. The previous release had all its filters in memory, and used scalar arithmetic on that processor. Its p99 was 156 to 159 ms, and 292 and 326 ms in the first run. It needed 158 to 225 MiB, restarted in 0.47 to 1.18 s, and was complete after 17 and 59 s.
- So the fixed memory costs 10 to 40 ms of p99 when seven parties share one disk. The release's p99 with five parties was 158 to 167 ms, because it had all entries by then.
- I let only the third round wait for the backfill. So the second and third runs of the load at 10^8 met a party that was still a joiner, which was also the one whose reads were counted and which was restarted.
- The third rejoin at 10^8 printed no result. The length of its round fits my timeout of 330 s, and at the rate of 10^7 it needed 620 s, but I did not see its logs. On three cores, with 10^8 compressible entries and 1,000 requests/s, a party counted after 3.2 s, had its index after 140 s, and was complete after 285 s, with every answer right.
- The design calculated 7.8 days until a party is complete from its peers. The measured rate gives 29, because the blocks are fetched with one request at a time, as in the previous release. Each block authenticates its parent, but the requests could be sent ahead.
- Some replicas had 1.1 GiB of resident memory, and I first suspected the backfill. It was the collector's ballast of 768 MiB, which the runtime cleared in one of 40 starts.

Not measured: 100,000 payouts a second with a cold index, the merge of a base of real size, a start that loads 8 GiB of filters, and packet loss.
