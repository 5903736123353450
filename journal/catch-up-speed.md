# A faster start and a shorter serial stage for a catch-up

## Problem

A pair returns as another pair fails, and the quorum waits for its catch-up. At 12,000 payouts/s on 100 Mbit/s, the stall was 0.6 to 0.9 s above [its floor](bugs/changing-pairs.md) after a pause of 15 s.
At 100,000/s from 400 clients, a failure 4 s after the return stalled calls for 2.8 s. To keep that under 1 s, the pair must apply 1.9 million payouts in about 4.5 s.

## Method

A local build logged each header request, range, response and state change. `BenchmarkFaults -packets -tap=false` gave the stalls. `BenchmarkCatchUp` gave the rate. It now has envelopes of 50 payouts, and with `-derived-keys 1000000`
private payouts on a million keys. For that benchmark I raised the emulator's MTU to 60,000, because its packets otherwise cost as much as the replica.

**All processes shared seven cores of a host whose load average was 30 to 190.** `ed25519.Verify` took 76 µs. Those cores barely carry 12,000 payouts/s, so single stalls differ by up to a second. The traces and profiles are better evidence than the totals.
"Old" is the parent of the commit "Benchmark a catch-up with small envelopes and private payouts".

## Results

The builds alternated. No run had a wrong answer.

| Case | Old | New |
|---|---|---|
| stall of `return-15s` at 12,000/s, ms; the floor is 970 | 1,898, 1,699, 2,310 | 1,410, 1,624, 1,498 |
| stall of `return-4s` at 12,000/s, ms; the floor is 350 | 1,336, 854, 888, 844, 1,846 | 922, 1,160, 1,054, 805, 1,151 |
| stall of `return-4s` at 4,000/s, ms; the floor is 195 | 672, 525, 599 | 572, 574, 562 |
| stall of `restart-1s` at 4,000/s, ms; the bound is 1,167 | 777, 1,494, 1,861 | 1,546, 2,599, 1,769 |
| the same at 1,000/s | 780, 1,624, 1,320 | 2,543, 812, 1,275 |
| 1.5 million private payouts on 1 Gbit/s, s | 4.32, 3.78, 4.35 | 3.06, 3.28, 3.26 |
| 180,000 payouts on 100 Mbit/s, for a pair beside two trickling peers, s | 1.71, 1.74, 1.88 | 1.74, 1.69, 1.55 |

**The goal of 0.3 s above the floor is missed.** After 15 s the stall is 0.44 to 0.65 s above it, and after 4 s there is no measurable gain. Two new runs of `return-4s` had 19,639 and 12,552 misses, the second while I ran tests on the same cores. No old run had any.
The restarts measure the host: both builds missed the bound in most runs, and one run of each at 4,000/s had misses. With a load average of 65, a later build took 804, 697 and 690 ms at 1,000/s, and a build without any of these changes 665, 673 and 684 ms. So a short restart gains nothing.

On separate machines, with 400 clients and 100,000 payouts/s, a pair rejoined after 5.9 and 6.5 s with the first changes below. In one later run a party took 4.6 s. In its profile the serial stage took 3.3 s, and the whole replica 3.8 cores. That was before the lookups were repeated in advance.

## The stall on the reference network

These are milliseconds after a pause of 15 s, from one trace of each build.

| Reached | Old | New | Why |
|---|--:|--:|---|
| a store connection | 117 to 145 | 0 | The server keeps the connection while the paused party's kernel acknowledges its keepalives. |
| the first headers | 346 | 47 | The first response has 12 KiB instead of up to 256, and so needs no slow start. |
| the link is full | 600 | 200 to 300 | |
| the party votes | 1,466 | 1,142 | |
| the term changes | 1,520 | 1,192 | The leader was in the second pair. |
| the first new checkpoint | 1,700 | 1,290 | |
| the first receipt | 1,846 | 1,478 | |

The transfer now ends about 0.2 s after the link could have carried it, and half of that is the live envelopes and the headers. **What stands in the way is the 0.33 s after it**, of which the floor allows 0.09.
A term change and a first block take 0.15 s, and the client's backlog is then signed on cores that are already full. A party could vote for the term change during its catch-up, which would save about 0.1 s when the leader has failed.
That changes when a party votes, and I did not build it.

A partition or a restart still needs new connections. After a partition the old one would stall in TCP's backoff, so the server closes a connection whose keepalives are not acknowledged.

In a trace of `return-4s`, the term went to a successor that had paused with the leader, which [cost 250 ms](bugs/paused-successor-after-return.md).

## The rate

| Resource | Cost of a payout | Ceiling, payouts a second |
|---|--:|--:|
| 1 Gbit/s | 67 to 79 bytes | 1,500,000 |
| eight cores | 8.3 to 9.0 µs | 900,000 |
| the serial stage | 1.2 µs, without spending limits or retries | 830,000 |
| the stage that hashes, without a free core for a helper | 1.0 µs | 1,000,000 |

In its steady state the new build applied 600,000 to 730,000 payouts a second here, and the old one 380,000 to 480,000. Each row below gives the gain in the profile or the execution trace of one party, for 1.5 million payouts.

| Change | Gain |
|---|---|
| The state and the ID index have a [lock that sleeping readers do not hold](bugs/apply-waits-for-sleeping-readers.md). At most all cores but three prepare ranges. | The serial stage was blocked for 0.55 s, and now for 0.02 s. |
| The signatures of a range are checked in the lanes of one call. Each is still checked by itself. | 1.3 s of CPU time become 0.35. |
| The chunks of an append are hashed and compressed in groups, on up to three cores of eight. | 2.0 s of that stage become 1.6, with few free cores. |
| An entry takes its fingerprint from its probe. | 0.2 s of the serial stage |
| Another goroutine repeats each lookup eight blocks in advance, and the leaves are reused. | 2.08, 2.10 and 1.85 s of the serial stage become 1.86, 1.77 and 1.76. The total time did not change on these full cores. |
| That goroutine also reads the entries of retries. | Not measured. They were 0.22 of the stage's 3.3 s on a separate machine. |
| The lookahead is 64 MiB instead of 32. | It had held the open ranges below the window. Alone it gained nothing, and 96 MiB doubled the collector's time. |
| The window allows 100 ms for the hosts instead of 20. | In a simulation with 80 ms of delay in the hosts, it fills the link, of which it had used 36%. The cost is a queue that is 80 ms longer, and up to 2% of hedged bytes. |
| The servers' lowest rate grows from 12,000 entries a second on, instead of 16,000. | Not measured. At 100,000/s five servers give each of a pair 87 MB/s instead of 65. |
| A party that is catching up keeps only the last 64 tree heads, and gets only those again. | It had verified and signed up to 1,024. A trace shows 64 quorums instead of 305. |

The prefetch of the requests in the serial stage gained nothing that I could separate from the noise.

**What remains.** The profile is flat. Decoding takes 1.7 µs a payout, checking 1.4, the ID index 1.2 and the collector 0.5. The serial stage waits mostly for cache misses in the key table, and 0.16 µs for the write of the block.
I did not move that write into a stage of its own, because the chain must store no block after the end of an epoch, which only applying reveals.

## A further attempt at the rate, which gained nothing

A party still needs 4 to 8 s at 100,000 payouts/s. I ran `BenchmarkCatchUp -failed 2 -derived-keys 1000000` with an MTU of 60,000, so no server limited its rate.
**The party, its servers and the emulator shared five cores of a host whose load average was 100 to 210.** No live load ran, and eight free cores were not available.

| Suspect | Measured, for 1.5 million payouts | Is it the limit? |
|---|---|---|
| the window and the link | 53,000 entries are applied in the first 0.43 s. From 0.9 s on, the fetched bytes are a full lookahead ahead of the chain. | Only at the start. |
| fsyncs | In an execution trace, neither stage of the chain waits for one. A snapshot stops the serial stage for 0.11 s of 4. | No. |
| signatures | 0.3 to 0.4 s of CPU time, on several cores | No. |
| all CPU time | 12.6 to 14.0 s. Decoding takes 2.5 to 3.0, checking the messages and finding the keys 1.8, hashing 1.8, the ID index 1.5, and the serial stage 1.5 to 1.9. | Yes on these cores, of which the party got three. The serial stage waited for input for 1.5 s of 4. |
| the serial stage | 1.0 to 1.3 µs a payout. The key table's cache misses are a quarter of it, the entries' copies and their index a quarter, and the block's write a ninth. | Yes with more cores. |

The builds alternated. The second series ran five minutes after the first.

| Build | Catch-up, s | CPU time of the serial stage, s |
|---|---|---|
| unchanged | 4.33, 4.70, 4.36 | 1.59, 1.75, 1.52 |
| A key's record is prefetched only for its first payout, and the memtable's slots in a loop of their own. | 4.33, 4.59, 5.26 | 1.70, 1.98, 1.71 |
| That, and another goroutine writes a block while it is applied. | 4.43, 4.71, 6.33 | 1.32, 1.57, 1.49 |
| unchanged | 4.35, 4.04, 4.65 | 1.78, 1.80, 1.88 |
| All cores but one prepare ranges, instead of all but three. | 4.26, 4.33, 4.34 | 1.86, 1.91, 1.88 |

The concurrent write needs no new stage, because only the previous block decides whether a block may be stored. It takes about 0.3 s from the serial stage, but that stage must then wait for a goroutine to get a core.
To remove the competition, I also ran `BenchmarkChain` with all envelopes prepared in advance. Blocks of 175 payouts took 1.34, 1.14 and 1.07 µs a payout without it, and 1.09, 1.36 and 1.84 with it. Blocks of 2,048 took 0.94, 0.93 and 1.47, and 1.17, 0.94 and 0.86.
**None of these changes is kept,** since none is better in all runs. A gain of a tenth would be within this host's noise.

**What stands in the way.** A party that applies R payouts a second needs 1,500,000 / (R - 100,000) s, because the load continues. The serial stage allows about 850,000, which gives 2.0 s after a start of 0.4 s.
A catch-up of 4 to 8 s means 290,000 to 480,000, which is what 2.5 to 4.3 cores supply at 9 µs a payout. The largest part of that time, the decoding of the frames, is only a fifth.
So no single change can halve it. I could not measure how much the 400 clients and the live load add.

## Stale work

After a pause of 15 s with 200 clients, a replica had 432 connections in its backlog. About half of their dialers had left, and the closed sockets of the pair held 6 to 8 MB of requests and votes.
A resumed process now closes those sockets unread, and starts no handshake on one. In one run of each build, the first second took 620 ms of CPU time instead of 800, and the first headers came after 46 ms instead of 162.

## Applying a live block

The same changes shorten a live block: it waits for no sleeping reader, and its chunks are hashed on several cores. I could not show that here. At 16,000 payouts/s on the seven cores, the mean time to apply a block
was 2.3 and 1.8 ms before, and 1.7 and 2.5 ms after. All four runs were overloaded.

## Wrong guesses

- At first I took responses of 200 to 400 ms for TCP's. The benchmark's servers had just started, and a start evicts their blocks from the page cache. The benchmark now reads them first.
- I first timed the benchmark from the first fetched byte. The small first response moved that point forward, which made the new build look 0.15 s slower beside trickling peers.
