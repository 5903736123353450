# The envelope gap follows spare CPU time

## Questions

1. What does an envelope cost once its frames share packets, and how short can the gap between the envelopes of 400 clients then be?
2. Do those clients keep the latency promise beside a stalling signer, returning parties and an overload?

One machine cannot answer these: the parties alone need 56 cores, and the cost of a packet on loopback is not that on a network.

## Method

Seven parties and eight machines of clients have eight virtual cores each, with AVX-512. The links have an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s. Sixteen `custody bench` processes run 25 SDK clients each, with
`--private --uuids --derived-keys 1000000 --retries 0.01 --conflicts 0.001`. Calls have 20 payouts, or one at 12,000/s. Each run starts from the same data, with block version 5, and lasts 14 to 38 s. No gateway or monitor runs. The p50 is the median of the processes.

**The hosts decide more than any setting.** They withheld 0 to 69% of a machine's CPU time, changing within a run. The third highest steal time of the parties predicts the latency best, so the tables give it.

## The rule

The gap was 2.5 ms for each client, up to 450 ms. That is now the longest gap. A party grants twice the smoothed wait of an envelope for its replica's and its signer's processors, and at least a ninth of the longest gap.
A saturated client gets the longest gap, and one whose commits are slow half of their time. The limits still cover the longest gap, so that they last until the next ping. A client pings once in five gaps unless its calls wait for credits.

| Load | Factor | Gap, ms | Envelopes/s | p50, ms | Cores of the parties | Third highest steal, % |
|---|---|--:|--:|--:|--:|--:|
| 100,000/s | the release | 450 | 970 | 375 | 32.1 | 6 |
| | 6 | 317 | 1,100 | 360 | 33.3 | 14 |
| | 3 | 189 | 1,843 | 343 | 35.8 | 9 |
| | 2 | 176 | 1,628 | 420 | 36.7 | 13 |
| | 1 | 173 | 2,079 | 483 | 33.9 | 23 |
| 100,000/s from 16 clients | | 38 | 298 | 172 | 26.5 | 10 |
| 12,000/s | 3 | 159 | 2,254 | 274 | 28.2 | 22 |
| | 1 | 81 | 4,119 | 259 | 34.9 | 5 |
| 12,000/s from one client | | 0 | 27 | 140 | 8.1 | 8 |

A shorter gap gives back most of its gain as a longer commit: ordering took 59 ms with one client, 73 ms at 970 envelopes a second, and 114 to 123 ms at 1,800 to 4,100. Those runs led me to the factor 3 and a floor of a sixth.

On quieter hosts, and with the signer's batches below, a shorter gap won. At 100,000/s, the factor 2 with a floor of a ninth had a p50 of 273 and 238 ms, against 304 and 286. A lower priority of the signers gained nothing clear:
247 and 242 ms against 259 and 277, on better hosts, and at 200,000/s it had 920 misses against none.

## Fewer packets

I expected the packets to be most of an envelope's cost, and merged them without changing a message: a frame may wait for the next one on its connection. These runs had 12,000/s and a fixed gap of 99 ms, so about 3,900 envelopes a second.

| Variant | TCP segments/s of parties and clients, in thousands | Cores of parties | Of clients | p50, ms (third highest steal, %) |
|---|---|---|---|---|
| no frame waits | 772; 676; 638 | 32.6; 31.1; 30.5 | 21.3; 20.7; 20.4 | 215 (5); 304 (20); 364 (38) |
| releases wait for the next envelope, and the outcome and results for the last result | 626; 612 | 31.4; 31.4 | 18.6; 18.3 | 232 (10); 232 (10) |
| also, the envelope and the log key's job wait for the payouts' job | 548; 539; 540 | 31.8; 30.9; 30.0 | 17.8; 18.1; 17.8 | 318 (21); 257 (18); 309 (20) |

**The guess was wrong.** A fifth fewer segments save the clients an eighth of their CPU time, and the parties nothing that these runs can show. The second variant is in the code. The third saves little more,
and it lets the copies of an envelope leave at different times. Its runs had about twice the second variant's penalties, which are described below, although the hosts may explain that.

An envelope still costs the parties about 3.6 ms at the margin, from 2,254 to 4,119 a second, and 6.5 ms on average over one client's load. The replica's profile is flat: the envelope's signature is 11%, socket writes 10%, allocation 10%.

## One session of the log key for each checkpoint

On one machine the log key took 37% of the signers' time for envelopes of three payouts, or 0.7 ms an envelope. With its five jobs in the relays, that is at most a fifth of an envelope's cost.
A [later prototype](shared-log-signature.md), in which one party coordinates a session for each checkpoint, confirmed that estimate at 12,000/s. Its further network delay cancelled the gain: at 100,000/s the p50 was 262, 223 and 306 ms,
against 259, 226 and 303 without it. It was removed.

Most of the log key's time is the fixed cost of arithmetic on one point, so the signer now does it for several jobs at once instead. Each session keeps its own nonces and binding factor. The jobs for one checkpoint collect while one worker signs the first,
and small jobs of payouts wait for up to 8 ms, or for their evidence. `BenchmarkSmallPackages` gives these µs for one job, with AVX-512 on a busy machine.

| Job | Alone | Among 4 | Among 16 |
|---|--:|--:|--:|
| the log key | 68 | 30 | 15 |
| 3 payouts | 108 | 54 | 27 |
| 60 payouts | 449 | 318 | 307 |

On separate machines the batches lowered the signers' cores from 6.4 to 4.5 at 12,000/s, although the envelopes rose from 3,561 to 4,105 a second, and from 9.3 to 7.5 at 100,000/s. The p50 went from 221 to 191 ms, and from 252 to 259.

After an invalid package the batch is checked again one job at a time, so a faulty coordinator can at most bring back the earlier cost, plus that of the batch.

## Penalties of early proposals

A late copy of one envelope makes its submitter's envelopes wait for five acknowledgements, for seconds and then for a minute. Among thousands of envelopes a second, each pause of a host produces one, and every party penalized all 16 submitters within a run.
Ordering took 119 ms without early proposals, and 86 ms without penalties and with an immediate fetch of small proposed envelopes, both on fairly quiet hosts. On busier ones the latter took 122 and 134 ms, against about 160.

So the penalties cost about 30 ms on such hosts. On quiet ones, removing them gained nothing at 12,000/s (189 against 183 ms), and too little at 100,000/s to tell from the hosts. Without them a submitter could add a fetch to every block for ever. A tolerance for rare late copies would allow that once a second. I left the rule as it is.

## Results

de5420b3 and 28464a0a alternated on the same machines, three times for each case. Every run is here, and none had a wrong answer. All clients start at once, and the figures include that start.
A window is that of one process with 25 clients, and the table has the worst of the sixteen. One machine of the clients lost 17 to 57% of its CPU time throughout. A later commit changed which late results count for a party's lag.

| Case | Figure | de5420b3 | 28464a0a | Goal |
|---|---|---|---|---|
| 100,000/s | p50, ms | 351; 367; 402 | 198; 248; 265 | 186 |
| | worst window, ms | 674; 688; 839 | **1,024; 709; 847** | 500 |
| | the median process's worst window, ms | 623; 638; 775 | 334; 575; 698 | |
| | third highest steal, % | 2; 3; 8 | 3; 2; 6 | |
| a pair returns after 15 s, and another pauses 4 s later | misses | 53,600; 176,240; 67,434 | 1,180; 15,540; **281,780** | 0 |
| | p99 of the answered calls, ms | 7,127; 6,139; 7,873 | 5,448; 5,183; 7,127 | 1,000 |
| | the pair's catch-up, s | 3.6 and 7.8; 5.0 and 6.7; 5.0 and 7.5 | 3.8 and 7.9; 4.6 and 6.8; 3.9 and 7.6 | |
| | third highest steal, % | 1; 3; 9 | 1; 5; 7 | |
| a party is paused, and another's signer for 1.5 s of every 3 s | worst window, ms | 823; 936; 28,440 misses | 790; 839; **1,154** | 1,000 |
| | third highest steal, % | 6; 4; 10 | 2; 3; 3 | |
| 200,000/s | answers a second | 154,000; 158,000; 141,000 | 194,000; 171,000; 140,000 | all |
| | misses | 564,340; 533,840; 772,740 | 3,060; 323,900; **862,580** | 0 |
| | third highest steal, % | 2; 2; 4 | 1; 3; 7 | |
| 12,000/s | p50, ms | 328; 329; 390 | 180; 179; 294 | 186 |
| | cores of the parties | 24; 24; 23 | 34; 33; 24 | |
| | third highest steal, % | 4; 7; 34 | 4; 4; 23 | |
| 400,000/s | answers a second | 142,000; 132,000; 104,000 | 172,000; 177,000; 108,000 | |
| | p99 of the answered calls, ms | 3,379; 3,379; 4,248 | 3,346; 2,482; 2,688 | 2,000 |
| | third highest steal, % | 3; 2; 14 | 2; 2; 33 | |

The p50 fell by a third to a half. The worst window did not: it belongs to the first seconds or to the clients on the starved host. One earlier run at 200,000/s had no miss, and a p99 of 760 ms after the start.
[Where the time goes](where-the-time-goes.md#after-the-gap-follows-the-load) says what stands in the way.

The simple cases alternated too, on one idle machine with 32 cores and AVX2. Only the first run of de5420b3 had much steal time.

| Case at 12,000/s | de5420b3 | 28464a0a |
|---|---|---|
| one client at an RTT of 30 ms, p99 in ms | 156; 158; 164 | 156; 153; 159 |
| single calls through a gateway, p99 in ms | 93; 80; 76 | 81; 79; 71 |
| the same, CPU time for a payout in µs | 898; 772; 726 | 799; 703; 738 |
| `stall-in-every-role` on the reference network, worst window in ms | 388; 358; 373 | 351; 331; 396 |
| `slow-disks-100ms`, worst window in ms | 675; 662; 675 | 675; 675; 675 |

## After the scheduler's limits were restored

The gap's curve, the slack, the hedge budget, the cap on grants and the refusal of late calls were then changed in the models alone. The question for separate machines: did that cost latency or throughput with 400 clients?

`4d226d08` and `9c742937` alternated for 20 s each, with the method above, but with 2,000 keys and block version 6. No answer was wrong. The later commit still had the refusal of late calls, which [was removed](deadline-refusal.md).

| Load | Figure | 4d226d08 | 9c742937 |
|---|---|---|---|
| 12,000/s | p50, ms | 286, 202, 221 | 248, 229, 215 |
| | worst window, ms | 623, 448, 414 | 592, 485, 471 |
| | third highest steal time, % | 34, 13, 12 | 18, 19, 12 |
| 100,000/s, without a miss | p50, ms | 358, 396, 310 | 526, 444, 313 |
| | worst window, ms | 1,339, 1,109, 1,684 | 1,408, 1,165, 882 |
| | third highest steal time, % | 19, 17, 15 | 44, 16, 12 |
| 200,000/s | answers a second | 130,000, 142,000, 142,000 | 149,000, 125,000, 174,000 |
| | p99 of the answered calls, s | 4.0, 5.2, 3.2 | 2.9, 2.2, 1.6 |
| | third highest steal time, % | 27, 18, 11 | 12, 33, 10 |

So these runs show no cost beyond the hosts' noise. Both builds were slower at 100,000/s than in the runs above, on hosts of which at least one withheld 28 to 55% in every run.
