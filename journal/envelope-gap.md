# The envelope gap follows spare CPU time

## Questions

1. What does an envelope cost once its frames share packets, and how short can the gap between the envelopes of 400 clients then be?
2. Do those clients keep the latency promise beside a stalling signer, returning parties and an overload?

One machine cannot answer these: the parties alone need 56 cores, and the cost of a packet on loopback is not that on a network.

## Method

Seven parties and eight machines of clients have eight virtual cores each, with AVX-512. The links have an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s. Sixteen `custody bench` processes run 25 SDK clients each, with
`--private --uuids --derived-keys 1000000 --retries 0.01 --conflicts 0.001`. Calls have 20 payouts, or one at 12,000/s. Each run starts from the same data and lasts 14 to 24 s. The p50 is the median of the processes.

**The hosts decide more than any setting.** They withheld 0 to 69% of a machine's CPU time, changing within a run. The third highest steal time of the parties predicts the latency best, so the tables give it.

## The rule

The gap was 2.5 ms for each client, up to 450 ms. That is now the longest gap. A party grants three times the smoothed wait of an envelope for its replica's and its signer's processors, and at least a sixth of the longest gap.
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

A shorter gap gives back most of its gain as a longer commit: ordering took 59 ms with one client, 73 ms at 970 envelopes a second, and 114 to 123 ms at 1,800 to 4,100.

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

I did not build this. On one machine the log key took 37% of the signers' time for envelopes of three payouts, or 0.7 ms an envelope. With its five jobs in the relays, that is at most a fifth of an envelope's cost.
It would need a coordinator among the parties and a further network delay or a second protocol, and one staller would delay every client.

Most of that time is the fixed cost of arithmetic on one point, so the signer now does it for several jobs at once instead. Each session keeps its own nonces and binding factor. The jobs for one checkpoint collect while one worker signs the first,
and small jobs of payouts wait for up to 8 ms, or for their evidence. `BenchmarkSmallPackages` gives these µs for one job, with AVX-512 on a busy machine.

| Job | Alone | Among 4 | Among 16 |
|---|--:|--:|--:|
| the log key | 68 | 30 | 15 |
| 3 payouts | 108 | 54 | 27 |
| 60 payouts | 449 | 318 | 307 |

After an invalid package the batch is checked again one job at a time, so a faulty coordinator can at most bring back the earlier cost, plus that of the batch.

## Penalties of early proposals

A late copy of one envelope makes its submitter's envelopes wait for five acknowledgements, for seconds and then for a minute. Among thousands of envelopes a second, each pause of a host produces one, and every party penalized all 16 submitters within a run.
Ordering took 119 ms without early proposals, and 86 ms without penalties and with an immediate fetch of small proposed envelopes, both on fairly quiet hosts. On busier ones the latter took 122 and 134 ms, against about 160.

So the penalties cost about 30 ms here. Without them a submitter could add a fetch to every block for ever. A tolerance for rare late copies would allow that once a second. I left the rule as it is.

## Results
