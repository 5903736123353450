# The servers' CPU time for each payout

## Problem

The goals were twice the goodput of the fourth version (`9c60989`) on the same cores, 1.7 times with only AVX2, and 0.6 times its CPU time at 12,000/s.
At `9f925ca` a saturated cluster took 184 µs a signature: 77 in the replicas, 65 in the signers and 42 in the SDK and the generator. No function had a tenth of that.
This file has the changes to each payout's own work. Larger envelopes and jobs were made at the same time, and the results include them.

## Method

`custody dev` and `custody bench --payouts` shared eight virtual cores of an AMD EPYC (Zen 5), with the data on tmpfs. Other work kept the host's load average near 30, and
the CPU time of one build varied by 30% between runs. So each change was timed **in pairs**: the clusters of a commit and of its parent ran at the same time on the same cores, at 15,000/s
in calls of 500. The noise then affects both, and differences of 1% show. Profiles sampled the CPU clock of all processes, kernel included.

## Each change

The gains are µs a signature over all processes, in three pairs. The total was 160 to 215 µs, of which about a third is paid for each block.

| Change | Commit | Gain | By itself |
|---|---|---|---|
| The decoder checks that a frame is canonical, without encoding it again. The payout check reads words. | `5cc52ab` | 6.7, 9.8, 10.3 | `ParseFrame`: 1,601 to 755 ns a payout; with UUIDs 1,877 to 1,110; private 1,347 to 767 |
| Hashes in lanes, 7-bit windows for nonces, sorted buckets, pages in the nonce pool | `1f31f5f` | 8.4, 8.8, 10.5 | a tree node: 127 to 54 ns; a nonce: 3.2 to 2.3 µs; a share, in jobs of 128: 5.3 to 4.2 µs |
| Frames borrow their buffers, and a signer's lists alias the frame. | `e864bc8` | 2.8, 1.1, 2.4 | |
| A replica collects garbage less often. | `b317205` | 2.1, 0.6, −0.8 | marking in the saturated replicas: 4.9 to 1.1 µs, with the other changes |
| One lock for a job's keys, a table for the submitter's key, duplicates without a map | `791c090` | 1.6, 1.2, 2.0 | |
| The tree and the fingerprints are hashed in lanes. | `bab0918` | 3.3, 0.8, −0.6 | |
| A bucket width for each half of the scalars; keys are found in groups. | `586b2af`, `d4cf617` | 3.8, 1.6, 6.9 | |
| A filter block's parity has no loop. | `90cd0ad` | not timed | a filter query: 40 to 24 ns |

- **The strict decoder.** A frame is canonical if the writer would make the same choice at each symbol. Only a run or a pattern depends on later text, so the reader notes
  those positions and calls the writer's own `selectRun` at the end of the text. The old rule was that decoding and encoding give the frame again. Two fuzz tests
  check its two directions, so the old decoder is not kept. Before the change was committed, 1.4 million frames at nine claimed sizes each, and a million messages, had the same verdicts in the old and the new code.
- **Sorted buckets.** Each addition had gathered and scattered one bucket for each lane, which with its digits and sign swaps cost more than its seven multiplications. Now a lane keeps one running sum and takes its terms in
  the order of their digits. That also halves the additions that combine the buckets, which makes 8-bit windows pay from 340 terms. In the saturated signers the check fell from 16.9 to 8.0 µs, with the larger jobs.
- **Nonces.** A batch reads `crypto/rand` once, and each seed is the hash of its own 32 bytes of that read. The erasure tests now cover the hash lanes too. Welch's |t| was 2.1 and 2.3 with AVX-512, with a
  control of 9.1. With AVX2 it was 2.4 and 1.8, but the control reached only 2.7 on the busy host, so **that run proves nothing** and was [repeated](goodput.md#secrets).

## Failures and wrong guesses

- **Profile-guided optimization gained nothing.** A profile of all fifteen processes, under three kinds of payout, gave 277.8, 295.0, 300.6 and 290.5 µs against 277.7, 296.2, 302.1 and 287.5 in pairs.
  On a machine with only AVX2 it gave 319 to 367 against 320 to 356. It would compile every package a second time, which took 55 s on three cores, so no profile is committed. The profiles came from a
  temporary build tag, because a signer serves none.
- **SHA-256 in lanes first gained only 15%.** Go fuses bitwise operations into `VPTERNLOG` only for signed vectors, loads ahead until it spills, and reading each lane's digest word by word cost as much as the rounds.
  Signed vectors, a store after each round and a transposition of the digests took a node from 110 to 54 ns. With AVX2 the standard library stays, because eight lanes need twice the instructions of the SHA extensions, by count.
- **Go 1.26.8 has two errors in that fusion.** It cannot assemble the instruction if an operand is a load without another use. And it **miscompiled** a bitwise selection whose operand was
  another selection, which the check of the curve equation and the test of every table entry both caught. The kernels avoid both forms, and pass with Go 1.27.3 too.
- **Wider windows first gained less than their count.** A row of 64 entries no longer stayed in the first-level cache. Eight groups of lanes now use each row in turn.
- **Fusing a point addition into one kernel** was not built. Seven independent multiplications took 157 ns, and a whole addition 161 ns.
- **Fusing the payout check with the decoder** was not built. It would tie a stored format to the rules of package `receipt`, for at most 2 µs.

## Result

Goodput in 1,000/s, in alternating runs of 10 s, with 110,000/s offered in calls of 20, or 70,000/s without AVX-512. The new build is `c11a47c`.

| | `9c60989` | Now | Ratio of medians | Goal |
|---|---|---|--:|--:|
| AVX-512 | 48.3, 50.9, 49.9 | 68.7, 78.2, 75.8 | **1.52** | 2 |
| AVX-512, runs of 12 s, a few commits earlier | 44.5, 50.5, 46.4 | 66.7, 73.9, 75.7 | **1.59** | 2 |
| AVX-512, UUIDs and IBANs | 40.6, 49.1, 42.3 | 56.8, 61.9, 63.8 | **1.46** | 2 |
| the same as private payouts | | 55.9, 63.0, 57.6 | | |
| AVX2, by `GODEBUG` | 23.7, 29.3, 22.5 | 50.7, 45.7, 47.8 | 2.02 | 1.7 |

At 12,000/s in single calls, with an RTT of 30 ms, three pairs on the eight cores took 199, 193 and 213 µs against 262, 249 and 275. That is **0.77 times**, against a goal of 0.6 on 32 cores.
Their p50 was 10 to 13 ms higher. Six cores were busy, so the p99 says little: 189, 346 and 219 ms against 191, 257 and 206.

**A retry and a lookup still cost more than a new payout.** At that rate new payouts took 195 to 227 µs, 90% retries 215 to 229 µs, and 90% lookups 260 to 325 µs. The fourth version's lookups took 341 and 367 µs.
A retry reads the index's pages and needs a proof of scattered entries, and a lookup is ordered twice. The lookups' p99 was 520 to 1,044 ms against the fourth version's 215 and 301 ms. In the one series that was examined,
the difference was in the first two seconds. [Its cause was admission](lookup-cost.md), and it is fixed.

`BenchmarkChain` on eight cores takes 1.08 to 1.28 million requests a second, against 0.82 to 1.16 million. It is no longer slower than the fourth version's.

## What remains

This is one profile at 74,000/s and 101 µs. Twice the fourth version's goodput needs about 77 µs. The floors are estimates, for this field arithmetic and these formats.

| Work | µs | Floor | What separates them |
|---|--:|--:|---|
| nonces: 8 × 37 additions | 10.9 | 5 | Table lookups take 2.2, and seeds 1.2. Eight-bit windows, looked up for 16 lanes, would save about 1. |
| the signers' check of R, and the decoding of the package | 11.1 | 5 | Conversions between bytes and limbs. Shorter weights would save a sixth of the check, and weaken it. |
| binding factors, challenges and shares | 4.8 | 2.5 | The scalar library converts to and from Montgomery form. Code of our own would save about 2, on secrets. |
| the gate, and checkpoints at the signers | 3.2 | 1.5 | copies and padding around the hashes |
| the SDK's arithmetic and proofs | 12.3 | 8 | 253 doublings for R, which no two signatures can share |
| decoding frames, and their digest | 5.7 | 3 | A prefix code and one SHA-256 are both serial. |
| payout checks, commitments and keys | 4.9 | 2 | |
| sequencing, the tree and block writes | 9.4 | 4 | Compression takes 1.1, and file writes 1.1. |
| the request ID index | 6.1 | 3 | Each merge builds a filter again. |
| sockets, TLS, protobuf and the relay | 15.0 | 6 | Each payout moves about 3.5 KB, which is encrypted once and copied about six times. |
| collection, scheduling and consensus | 8.0 | 2 | |
| the generator, and the SDK's calls and envelopes | 6.8 | 3 | It also builds the third of the payouts that is refused. |
| other | 2.4 | | |

A field multiplication is 130 vector instructions for eight lanes. No other representation on `archsimd` had a lower count, since it lacks the 52-bit multiply-add.
No remaining step that was identified is worth more than 2%, and the goal needs 24%.

At 12,000/s a replica also spends about 60 µs a signature on blocks. It makes 54 writes and 77 reads for each, because it sends each vote, acknowledgement and cosignature to six peers on two sockets.
Sending one copy would delay a block at each lost packet, so that was left alone.
