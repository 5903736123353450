# The CPU time of retries and lookups

## Problem

A retry or lookup of a logged payout should take no more CPU time than a new payout. [The last measurement](lookup-cost.md#cpu-time-the-goal-is-missed) missed that, with a load of 90% retries or lookups.

That load also had new payouts, and lookups have their own envelopes. So it paid twice for the fixed cost of blocks and checkpoints, which two clients with new payouts would pay too.
`custody bench --history N` now logs N payouts first, so that a run can have only retries or only lookups, of recent or of scattered IDs.

## Changes

The shares are those of the replicas' profile before each change, on a busy host. The changes were not timed separately.

| Change | Cause | Share |
|---|---|--:|
| A lookup lists the spellings of its UUID only if the index has an entry from before block version 5. The digest of its keys covers the IDs instead. | Every replica built and hashed eight spellings. | 10% of a lookup |
| The requests of up to four reads share one signing job of 512. | A job has a fixed cost at four replicas and four signers, and had at most 128 lookups. | not separable; the signers' time fell by about a sixth |
| A search reads each page of the index once. | The IDs of a batch share the pages of a small run. | 12% of a lookup before, 7% of a retry in a batch after |
| The cache of old chunks has 2,048 slots instead of 512. | A job read the chunk again that the probe had just read. | 6% of a scattered lookup |
| A scattered read measures the IDs before its message, instead of decoding them. | The entry has the IDs that the message needs. | In `BenchmarkScatteredOpenings`, 455–475 µs became 384–417 µs for an envelope of 2,048. |

## Results

The cluster and the generator had seven cores with AVX2, beside another benchmark. The figures are µs in all processes, in three alternating runs of 4 s at 12,000/s. The host was disturbed in the first run of each build.
Recent IDs are among the last 4,096. Scattered ones are among 300,000, at 3,000/s, and the caches hold about 40% of their entries.

| | Before | After |
|---|---|---|
| new payouts, single calls | 440, 347, 334 | 378, 359, 314 |
| retries of recent IDs | 389, 311, 327 | 387, 362, 292 |
| lookups of recent IDs | 471, 378, 360 | 354, 346, 271 |
| 90% such lookups and 10% new payouts | 490, 444, 414 | 422, 399, 353 |
| new payouts in batches of 1,000 | 321, 294, 259 | 316, 293, 251 |
| retries in such batches | 336, 315, 268 | 330, 313, 256 |
| scattered lookups | 1,060, 1,234, 1,093 | 1,139, 1,133, 1,065 |

A lookup's p50 rose by about 10 ms on loopback, because its job is larger.

A later build, with other changes to the signing path, had the same test on a quiet host. It includes new payouts at the lower rate, where the fixed costs weigh more.

| | New payouts | Retries | Lookups |
|---|---|---|---|
| recent IDs, single calls at 12,000/s | 324, 310, 320 | 308, 302, 304 | 302, 275, 289 |
| the same with 10% new payouts | | | 395, 342, 357 |
| recent IDs, batches of 1,000 | 273, 267, 252 | 303, 270, 265 | no such call |
| scattered IDs, single calls at 3,000/s | 654, 592, 604 | 749, 770, 735 | 927, 941, 961 |

So single calls for recent IDs meet the goal. Batches miss it by 1 to 11%, and the mixed load of the last measurement by 10 to 22%.

## What remains

A recent retry saves the hashing and storing of an entry. It pays about as much again: each replica reads a page of the index and the entry, and four build a proof of scattered entries. A cache of recent IDs would remove the page, at the cost of every new payout.

**Scattered IDs miss the goal.** Each of seven replicas reads, checks and hashes a chunk of 16 entries, which took 14 µs, and opening its file was a quarter of that. One party also skips half an envelope for a lookup.

| Option | Why not |
|---|---|
| Store each message's bit offset in its leaf. | It would remove 47% of the replicas' time for a scattered lookup, and still leave the cost of a scattered retry. Every entry would take two more bytes for ever, and the log's canonical encoding would depend on the frame. Not built. |
| Keep restart points of envelopes in memory. | It helps only an envelope that is read again. It was [built later](#restart-points-and-a-faster-skip). |
| Keep the files of chunks open. | In a long log each read is in another file, and the archiver deletes files. Not built. |
| Let the SDK cache receipts. | It would answer a benchmark's retries, but not those whose first answer was lost. Not built. |

## Restart points and a faster skip

In a profile of scattered lookups with AVX-512, decoding took 24% of the replicas' time and reading whole blocks 7%. Each pair of figures is from three alternating runs on a busy host.
The first two rows read one message of an envelope of 2,048 in `BenchmarkScatteredOpenings`.

| Change | Case | Before, µs | After, µs |
|---|---|---|---|
| A replica caches the position of every 32nd request of up to 16,384 envelopes, and reads only the bytes between two of them. | the envelope was read before | 386, 356, 391 | 20, 21, 20 |
| `SkipText` has one table, whose steps also cover digits, runs, escapes and the end. | the first read of the envelope | 354, 369, 371 | 303, 275, 266 |
| A segment is opened with `O_NONBLOCK`, which saves four calls of `fcntl`. | `Table.Read` of 1,500 bytes | 10.0, 10.0, 9.9 | 8.7, 8.5, 8.7 |

A partial read cannot verify the record's checksum. So each message is compared with the commitment of its entry, and after any difference the whole block is read as before. A stale or colliding index therefore costs only time.
Corruption elsewhere in such a block is left to the scrubber. The indexes take up to 11 MiB. By themselves they made a first read 3% slower (355 to 361 µs before), and about 11% in runs with fewer iterations.

**The first change does nothing for uniform lookups in a long log**, where no envelope is read twice. The cache covers at most 33 million payouts, and the next table's 300,000 all fit. The other two changes apply at any size.

| µs in all processes, at 3,000/s on eight cores, with a load average of 220 to 420 | Runs | Median over that of new payouts |
|---|---|--:|
| new payouts | 542, 540, 571 | |
| scattered retries | 733, 698, 719 | 1.33 |
| scattered lookups before | 1,009, 938, 910 | 1.73 |
| scattered lookups after | 763, 797, 810 | 1.47 |

**The goal is still missed.** A lookup now costs 11% more than a retry. Both pay for a chunk at each of seven replicas, which is a fifth of their time: eight system calls, decompression, a digest and 31 hashes.
