# Filters for the request ID index

## Problem

Almost every request has a fresh ID, and learning that took one read in each large run of its partition. With 40% of a 14 GB index in the page
cache, seven replicas on one disk missed 107,835 requests in 20 s ([A log for years](long-log.md)). The target was at most 0.05 device reads a fresh request.

## Options

| Question | Options | Choice |
|---|---|---|
| Which filter | The small runs had a Bloom filter of 12 bits a pair, with about 1% false positives. A binary fuse filter has 0.39% at 9.3 bits, but needs all keys in memory to be built. | Binary fuse for all runs, in shards of 262,144 pairs. A run is sorted, so each shard is one stretch of it. |
| Where it lives | The Go heap doubles it, through the collector's target. A mapped file degrades by itself, but a lookup then touches three pages in place of one, and a page that returns from the disk is not verified. | An anonymous mapping, filled from a checksummed file. |
| When it is built | Inside the merge saves one pass. A released index and a damaged filter need a separate pass anyway. | Always from the finished run, which also reads that back. |
| When it is loaded | Before the start ends takes 18 s after a year. | In the background, smallest first. A run without a filter is read. |
| How much memory | A fixed default degrades silently after some weeks. An option is one more thing to get wrong. | Half of the cgroup's or machine's memory, and an alert. |
| How many small runs | Merging at three times a run's size leaves up to 12, which with 4 large ones is 0.06 false positives. | Merging at equal size leaves up to 8, and writes each pair 8 times in place of 4. |

Only the chosen options were built; the others' figures are calculated.

All measurements are from one 32-core virtual machine with one virtual disk, which other work shared at a load average of 40 to 300.

## Lookups alone

`logtool extend --requests 700000000 --discard-messages` built the store in 19 minutes on six threads, with 71 minutes of CPU time. It has
15.3 GB of compressible entries, and 10.8 GB of index, of which 0.81 GB are filters. `BenchmarkFreshSearch` evicts the runs and looks up random fingerprints, 200
at a time. The two figures are two states of the index, with 41 and 43 runs.

| Memory for filters | Device reads a lookup | CPU time a lookup |
|---|---|---|
| none | 2.88, 2.48 | 136, 82 µs |
| half | 0.59, 0.58 | 40, 30 µs |
| 90% | 0.15, 0.14 | 14, 10 µs |
| all: 1.16 bytes an entry | **0.027, 0.015** | 4.3, 3.1 µs |

Loading all filters took 0.8 s. Building them for an index that had none, as after an upgrade, took 87 s in the background.

## Seven replicas on 7 × 10^8 entries

`BenchmarkLoad` sends 12,000 fresh requests/s at 30 ms RTT for 20 s, with 120 retries and 120 conflicts a second of random old IDs. 500 monitors each
verify a random consistency proof every second, while two parties serve a forked checkpoint. The runs and the old entries are evicted every second.
The replicas share the old files as hard links, and one disk. The two logs ran alternately, three times each.

| Log | p50 | p99 | Worst window | Index reads a fresh request, retries included | Restart | A replica's memory |
|---|---|---|---|---|---|---|
| 10^4 entries | 122, 123, 122 ms | 158, 166, 166 ms | 166, 173, 180 ms | 0.027 to 0.031 | 1.3, 1.0, 1.3 s | 229 MiB |
| 7 × 10^8 | 124, 122, 132 ms | 180, 159, 210 ms | 181, 169, 226 ms | 0.042 to 0.053 | 3.2, 2.1, 4.4 s | 1,049 MiB |

No request was missed, no answer was wrong, and every pass blamed exactly the two parties. The old requests account for 0.02 of the reads. The worst window was 9% more,
2% less and 26% more than the empty log's, so the target of 20% was met in two of three pairs.

A first run restarted in 4.2 s. A trace showed that the replay took 10 ms a block even after the filters were loaded: it read each block's false
positives and old entries one after another. The replay now prepares eight blocks ahead, and a probe reads 16 entries at a time. The noise is as large as that gain.

## During merges

All parties merge at the same tree size, so here seven merges share the one disk. Each run below includes a split into partitions and the merges that follow it.

| Log and merge | p99 | Worst window | Without a merge, just afterwards |
|---|---|---|---|
| 6.7 × 10^7, all 16 partitions, 0.95 GB a party | 219 ms | 262 ms | 144 and 398 ms |
| the same again | 202 ms | 219 ms | 137 and 141 ms |
| 7 × 10^8, the largest merge of one partition, 0.62 GB a party, and smaller ones | 2,096 ms | 2,557 ms | not run |

**The target of 20% is missed during merges**, by a p99 about 50% higher. In the last run other work raised the load average from 40 to 220, and I could not tell its
effect from the merge's; no request was refused, but the p99 exceeded the promised 2 s, and the restart took 5.9 s. Merges are not paced. A disk for each party
was not measured here.

## Model for 15 × 10^9 entries

A partition has one more run for each factor of five, so a lookup passes at most 8 small and 6 large filters: 0.055 false positives, and about 0.03 on
average. The filters take 17.4 GB. [Sizing](../docs/reference/sizing.md) follows from these.

A restart would miss the target of 5 s at that size. The filters load for 18 s at 1 GB/s, and meanwhile a replay of up to 65,536 entries makes up to five reads each.

## Weaknesses

- A bit that flips in a filter in memory can hide an ID until the scrubber next reaches the index. The replica would then diverge and stop.
- The file format depends on the library's hash function. `TestStoredFormatsAreUnchanged` pins it, and the scrubber looks up every pair.

## A disk for each party

These runs used separate virtual machines, whose disks hold at most 5.5 × 10^8 compressible entries without messages (19.5 GB). The load was that of `BenchmarkLoad`, through `logtool`: 12,000 payouts/s,
240 retries and conflicts of old IDs a second, 500 monitors, two forked views, and an index that is evicted every second. Each figure is one run. None had a miss or a wrong answer.

| Machines | Log | Length | p99 | Worst window | Start until ready | Highest steal time |
|---|---|--:|--:|--:|--:|--:|
| 4 cores, reference network | 10^4 | 180 s | 217 ms | 244 ms | 0.8 s | 19% |
| the same | 3.0 × 10^8, with a merge of one whole partition (268 MB) and the smaller ones before it | 180 s | 217 ms | 249 ms | | 4% |
| the same | 5.5 × 10^8 | 180 s | 254 ms | 304 ms | 0.8 s | 7% |
| 8 cores, an earlier build | nearly empty | 60 s | 141 ms | 150 ms | | |
| the same | 4.5 × 10^8 | 60 s | 153 ms | 161 ms | 0.4 to 0.7 s | |
| the same | 4.5 × 10^8, with a restart and a wipe of one party | 300 s | 153 ms | 202 ms | | |

At 5.5 × 10^8 entries a replica took 895 MiB, and read 0.047 index pages a request, old IDs included. Its p99 was 17% above the empty log's and its worst window 25%, on other machines.
So the cost of merges above came from sharing one disk. The wiped party was ready after 306 s and 5.4 GB. In that run the monitors reported it as a third faulty party, so their check failed;
in the others every pass blamed exactly the two forking parties.
