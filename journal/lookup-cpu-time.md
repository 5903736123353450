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
| Keep restart points of envelopes in memory. | It helps only a log that is as small as the benchmark's. Not built. |
| Keep the files of chunks open. | In a long log each read is in another file, and the archiver deletes files. Not built. |
| Let the SDK cache receipts. | It would answer a benchmark's retries, but not those whose first answer was lost. Not built. |
