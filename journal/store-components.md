# The store's components, a fixed memory for filters, and a bounded status

These are the first steps of [A log for ten years](ten-year-log.md). None changes a stored format. The figures are from two cores of a shared virtual machine.

## Components

`Store` had 133 methods and five mutexes, and the scrubber and the repairer each had a `switch` over all kinds of data. An archive would have been a fifth case in each.

The chain, the log, the index and the snapshots are now types that hold only what they use, and cannot reach the store. The scrubber and the repairer see them through interfaces of two methods and one.
`Store` embeds the four, so that its callers are unchanged, and has 22 methods of its own. Forwarding each exported method would have added 30 functions without logic.
Packages of their own were rejected for now: the tests damage one component and watch another, through private fields.

The comments said that four of the mutexes kept `Close` from running during a write. One read lock does that now. **I was wrong to remove the checkpoint's mutex:** it also serialized the two callers during a refresh, which then shared one temporary file
and stopped the replica. No test of the store had two callers, and I had not run the membership tests. A reviewing model found it within a quarter of an hour, and restored the mutex with a test. The blocks, entries and snapshots each have one writer.
Hashing the tree keeps its own mutex, because any reader can start it, also inside a write, and a nested read lock can deadlock with `Close`.

The size of the chain's segments, its retention and the interval of the snapshots' scrubber are now limits that tests lower, from 65,536 to 4,096 blocks and from 10 s to 1 s.
The package's tests took 46 s before, and 22 to 32 s in three runs afterwards. The tests of stored formats and of released stores keep the real size.

## Filters

With too little memory, the largest runs lost their filters one after another, and each cost a read. A partition has one more run for each factor of five, so the reads grew without a bound.

`BenchmarkFixedFilterMemory` gives the filters memory for 262,144 pairs, and grows the index. The reads are the highest mean for fresh fingerprints at any step, after the merges have ended. These are counts from one run each.

| Pairs, as a multiple of those whose filters fit | Reads before | Reads now | Bytes written a pair, before | Now |
|--:|--:|--:|--:|--:|
| 1 | 0.005 | 0.017 | 86 | 80 |
| 6 | 0.96 | 0.96 | 120 | 124 |
| 56, as in ten years with 8 GiB | 1.97 | 1.02 | 180 | 345 |

The first row differs by the timing of the merges. So the rule does nothing until about ten times the memory, and then pays for the second read with writes. I had expected the old rule to fail sooner.
It would have kept two reads for about ten years, but with no reserve, and with twice the IOPS. The filters exceeded their limit by 6 to 10% in both versions, because the estimate of 1.2 bytes a pair is too low for such small runs.

Not measured: a real size, the reads while a merge is behind, and the latency of payouts during the merge of a base.

## Status

Each status examined the file of every segment. `BenchmarkManySegments` ran three times for each version, alternately, on tmpfs.

| Segments | Status before, ms | Now, ms | Opening the store, ms |
|--:|---|---|---|
| 1,000 | 3.3, 2.3, 2.4 | 3.1, 2.3, 3.0 | 3 to 5 |
| 10,000 | 35, 28, 34 | 6.2, 6.5, 7.5 | 3 to 18 |
| 100,000 | 336, 272, 363 | 6.8, 7.7, 7.0 | 3 to 21 |

Opening the store never depended on the number of segments. The price of the bound is that a store with more than 2,048 files notices a lost one only with the next pass.
Two options were rejected on paper. The directory's modification time shows a removal at once, but no truncation. Inotify shows both, but only on Linux, and not for changes on a network file system.

The inventory still keeps about 250 bytes for each segment, and still reads every segment's slots after a start, in the background.
