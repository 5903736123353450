# One session of the log key for each checkpoint

## Questions

1. Today each envelope has its own session of the log key. If one party instead coordinates one session for each checkpoint, what do 400 clients gain in latency, and the parties in CPU time?
2. What does that design cost when the signer or the replica of that party stalls?
3. What does the single set of five signers for an envelope's payouts and log key gain by itself?

One machine cannot answer these: the parties alone need 56 cores, and 400 clients [saturate 32 shared cores](credit-rule.md#on-one-machine) at an eighth of the rate.
The smallest cluster that can is that of the [envelope gap](envelope-gap.md#method), with seven parties and eight machines of clients.

**Result.** Neither change moves the p50 at 100,000 payouts/s by more than the hosts' noise, so the product is unchanged. The shared session saves the signers 0.3 to 1.5 cores in all, and may save about 10 ms at 12,000/s.

## Options

The commit "Add a prototype of one session of the log key for each checkpoint" (b1432f6e) has `shared` and `direct`, in about 400 lines. The next commit removes it. All measured builds were based on 852cd2d9.

| Variant | The log key's session | Network delays of a receipt |
|---|---|--:|
| 852cd2d9 | The client coordinates one for each envelope. Its five signers include the payouts' four. | 6 |
| `shared` | One replica coordinates one for each tree head, and sends the finished signature to the clients. | 7 |
| `direct` | As `shared`, and each member also sends its share to the clients, which add up the five. | 6 |
| `apart` | As 852cd2d9, but the five are chosen apart from the four: `signTreeHead` passes `nil` as the group. | 6 |

**`shared`.** `CUSTODY_LOG_COORDINATOR` names the party. When its replica applies a block, it sends five jobs that have only the head's size and root, so they arrive together with the cosignatures.
Each member waits for its own checkpoint of that size with five cosignatures, and the signer's gate is unchanged. The nonces come from that replica's own pools, and each is bound to one package, as for the published checkpoint.
The replica hedges as any coordinator does. A client verifies the signature before it uses it.

**The fallback.** A client that has no signature 100 ms after the outcome runs its own session. Its next envelopes start theirs at once, as in 852cd2d9, until a shared signature arrives again. I did not try another timeout.

**`direct`.** I added this after the first runs showed that the seventh delay cancels the gain. With `CUSTODY_DIRECT_LOG_SHARES`, a member sends its share of a head's first session, with the cosigned checkpoint and the package,
to every client that has an envelope in that block. There is still one package for each nonce. The coordinator's finished signature follows, and covers hedges and invalid shares.

The prototype is not fit for production. It has no tests of its own, no rule replaces the named party, and a faulty party can fill a client's cache of heads with false shares.
It raises the peers' job rate from 100 to 600 a second, so `TestReconnectingPeerIsLimitedByRate` fails at that commit.

## Method

Seven parties and eight machines of clients have eight virtual cores each, with AVX-512. `ed25519.Verify` took 61 to 111 µs. The links have an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s, through tunnels that use the machines' cores.
Sixteen `custody bench` processes run 25 SDK clients each for 20 s, with `--private --uuids --derived-keys 2000 --retries 0.01 --conflicts 0.001 --verify-all`. Calls have 20 payouts, or one at 12,000/s.
Each run starts from the same data. The variants of a case ran one after another, in an order that changed between the three rounds, except that `shared` always ran last beside the stalling replica.

The two stalling cases have 100,000/s. From the seventh second on, the signer or the replica of party 1 is paused for 1.5 s of every 3 s, five times. Party 1 is the named coordinator, and the first leader of each run.

All 58 runs are here. They had 86 million receipts, each verified by the SDK and again by the load generator, with no miss and no wrong answer.

| Column | Meaning |
|---|---|
| p50 | The median of the sixteen processes, including the start. |
| worst window | The worst of the sixteen, including the start of all clients at once. |
| steady p99 | The median p99 of one process in one second, from the seventh second on. |
| cores, envelopes and steal time | Measured over 13 s from the seventh second. The cores are the CPU time of all seven parties' processes in one second. |
| steal time | That of party 1 / the parties' highest / their third highest / the highest of the clients' machines. |

## The shared signature, and the set of five

| Case | Variant | p50, ms | Worst window, ms | Steady p99, ms | Replicas + signers, cores | Envelopes/s | Steal time, % |
|---|---|---|---|---|---|---|---|
| 100,000/s | 852cd2d9 | 259; 226; 303 | 745; 701; 701 | 379; 333; 462 | 18.2 + 9.4; 18.3 + 9.4; 17.7 + 9.0 | 2,530; 2,930; 2,171 | 3/14/7/14; 1/6/3/12; 2/39/10/12 |
|  | shared | 262; 223; 306 | 610; 586; 873 | 398; 336; 469 | 17.4 + 8.8; 18.2 + 8.7; 17.5 + 8.7 | 2,581; 3,093; 2,270 | 3/18/6/8; 4/4/3/6; 3/38/8/18 |
|  | apart | 258; 223; 294 | 623; 564; 798 | 414; 336; 466 | 17.9 + 9.4; 18.1 + 9.2; 17.8 + 9.0 | 2,399; 2,941; 2,316 | 3/18/5/12; 5/6/4/11; 8/38/8/21 |
| 12,000/s | 852cd2d9 | 195; 183; 219 | 466; 427; 457 | 284; 254; 328 | 17.4 + 5.3; 17.7 + 5.4; 16.3 + 4.6 | 4,569; 5,063; 3,815 | 1/24/4/15; 5/6/5/24; 9/40/9/9 |
|  | shared | 183; 179; 247 | 364; 398; 500 | 252; 246; 375 | 17.4 + 3.8; 17.9 + 3.9; 14.7 + 3.3 | 5,485; 5,808; 3,561 | 1/22/3/11; 4/18/3/22; 25/36/25/19 |
|  | apart | 181; 183; 209 | 379; 427; 418 | 259; 257; 323 | 17.3 + 5.3; 17.8 + 5.3; 16.9 + 4.9 | 4,732; 5,226; 4,118 | 3/8/4/8; 5/13/5/36; 6/44/10/14 |
| stalling signer | 852cd2d9 | 249; 309; 394 | 723; 701; 955 | 429; 581; 695 | 17.5 + 9.2; 16.8 + 8.5; 15.8 + 8.6 | 2,373; 1,913; 1,439 | 2/6/3/21; 19/40/17/9; 2/39/15/14 |
|  | shared | 254; 307; 390 | 1,353; 730; 1,004 | 439; 552; 674 | 17.5 + 8.8; 16.7 + 8.4; 15.7 + 8.5 | 2,352; 2,102; 1,464 | 3/9/4/47; 2/41/2/22; 17/34/17/9 |
|  | apart | 254; 310; 384 | 681; 856; 865 | 429; 564; 681 | 17.7 + 9.1; 17.0 + 8.7; 15.9 + 8.7 | 2,447; 2,076; 1,489 | 7/7/4/10; 2/42/4/18; 2/40/15/6 |

## Direct shares, and a stalling replica

This series followed on the same machines. One party lost 25 to 42% of its CPU time throughout, so compare only within a table.

| Case | Variant | p50, ms | Worst window, ms | Steady p99, ms | Replicas + signers, cores | Envelopes/s | Steal time, % |
|---|---|---|---|---|---|---|---|
| 100,000/s | 852cd2d9 | 309; 321; 304 | 823; 775; 1,540 | 476; 462; 498 | 17.7 + 8.8; 17.3 + 9.0; 17.9 + 9.4 | 2,242; 1,978; 2,028 | 14/42/14/9; 11/35/11/5; 15/33/11/57 |
|  | direct | 292; 307; 315 | 716; 752; 1,313 | 462; 448; 505 | 17.5 + 8.3; 17.5 + 8.5; 17.5 + 8.9 | 2,294; 2,121; 1,942 | 7/40/13/14; 5/36/10/5; 18/31/14/53 |
| 12,000/s | 852cd2d9 | 204; 235; 225 | 418; 466; 760 | 304; 379; 375 | 16.5 + 4.8; 15.8 + 4.6; 16.5 + 4.8 | 4,124; 3,427; 3,669 | 4/38/7/12; 14/36/14/15; 22/35/12/55 |
|  | direct | 192; 202; 232 | 457; 402; 927 | 277; 307; 341 | 17.2 + 3.6; 16.8 + 3.7; 16.4 + 3.6 | 4,801; 4,567; 3,863 | 9/33/9/19; 17/35/10/9; 31/33/15/61 |
| stalling signer | 852cd2d9 | 406; 386; 344 | 1,142; 856; 1,394 | 909; 681; 629 | 15.8 + 9.5; 16.1 + 8.9; 16.4 + 9.1 | 1,295; 1,403; 1,585 | 9/47/9/7; 6/27/20/22; 17/30/15/46 |
|  | direct | 490; 390; 333 | 1,098; 814; 709 | 909; 654; 572 | 15.7 + 9.3; 16.1 + 8.8; 16.6 + 8.7 | 1,109; 1,455; 1,721 | 13/47/13/11; 11/30/14/28; 10/34/7/40 |
| stalling replica | 852cd2d9 | 451; 451; 371 | 994; 974; 1,225 | 798; 760; 701 | 15.1 + 9.1; 15.8 + 9.3; 16.1 + 9.3 | 1,208; 1,401; 1,592 | 4/32/6/14; 5/34/11/13; 15/31/7/45 |
|  | shared | 394; 444; 392 | 918; 974; 918 | 709; 737; 719 | 16.0 + 9.2; 16.0 + 9.5; 16.1 + 9.3 | 1,500; 1,439; 1,572 | 6/35/9/6; 10/28/10/27; 6/31/6/38 |
|  | direct | 422; 505; 369 | 965; 1,189; 927 | 767; 900; 712 | 15.0 + 9.0; 15.3 + 9.7; 16.0 + 9.3 | 1,215; 1,134; 1,538 | 10/30/10/14; 5/34/22/23; 5/29/5/39 |

Four single runs are outside the series. The first three used the prototype without a named coordinator, which is the protocol of 852cd2d9 with the counters of the next section.

| Variant | Load | p50, ms | Worst window, ms | Replicas + signers, cores | Steal time, % | Wait for the log signature, ms |
|---|---|--:|--:|---|---|--:|
| no coordinator | 100,000/s | 249 | 900 | 18.3 + 9.4 | 2/15/8/12 | 3.1 |
| no coordinator | 100,000/s | 271 | 936 | 18.0 + 9.2 | 6/30/6/50 | 5.4 |
| no coordinator | 12,000/s | 204 | 481 | 16.3 + 4.9 | 7/33/7/54 | 3.9 |
| `shared`, as a trial of the scripts | 12,000/s | 197 | 427 | 16.8 + 3.8 | 3/19/8/21 | 18.4 |

## What each change gains

The differences are those of the p50 from the run of 852cd2d9 in the same round. The wait is the mean time from a task's verified payout signatures to its log signature.
The envelopes that neither used the shared session nor timed out had started their own at once.

| Variant | Case | Difference, ms | Wait, ms | Envelopes that used the shared session, % | That timed out, % |
|---|---|---|---|---|---|
| `shared` | 100,000/s | +3; −3; +3 | 18; 18; 20 | 91; 94; 86 | 5.8; 4.2; 9.8 |
| | 12,000/s | −12; −4; +28 | 17; 17; 21 | 99; 98; 96 | 0.3; 0.8; 2.4 |
| | stalling signer | +5; −2; −4 | 16; 20; 19 | 85; 78; 69 | 10; 15; 23 |
| | stalling replica | −57; −7; +21 | 25; 26; 25 | 33; 29; 32 | 15; 20; 17 |
| `direct` | 100,000/s | −17; −14; +11 | 6; 8; 8 | 93; 91; 90 | 3.8; 5.9; 5.9 |
| | 12,000/s | −12; −33; +7 | 4; 7; 9 | 99; 96; 93 | 0.1; 2.0; 3.8 |
| | stalling signer | +84; +4; −11 | 19; 12; 11 | 53; 75; 83 | 31; 17; 11 |
| | stalling replica | −29; +54; −2 | 17; 19; 20 | 41; 41; 35 | 12; 17; 16 |
| `apart` | 100,000/s | −1; −3; −9 | | | |
| | 12,000/s | −14; 0; −10 | | | |
| | stalling signer | +5; +1; −10 | | | |

**The shared session saves CPU time, and little latency.** About 107 sessions a second, hedges included, replace most of the clients' 2,000 to 5,000. Without a fault, the signers save 0.3 to 0.7 cores at 100,000/s and 0.9 to 1.5 at 12,000/s.
At 100,000/s all servers together save 2 to 5% with `shared`. At 12,000/s the parties spend the saving on a shorter gap: on the quieter hosts they took 15 to 20% more envelopes, at 3.8 to 3.9 ms each instead of 4.6 to 5.0.
That agrees with the [earlier estimate](envelope-gap.md#one-session-of-the-log-key-for-each-checkpoint) of a fifth. The seventh network delay then takes the gain back: the wait for the log signature rises from 3 to 5 ms to about 18.

**`direct` removes most of that delay.** It won four of the six rounds without a fault, by 12 to 33 ms, and lost the other two by 7 and 11 ms. So it may be worth about 10 ms, which three rounds on these hosts cannot establish.

**The single set of five shows no gain.** `apart` had the same or a lower p50 in seven of nine rounds, and neither the steady p99 nor the worst window separates the two.
A likely reason is that the log key's job is small and seldom last: a task waits only 3 to 5 ms for it. The differences are far below those between the runs of one build, so the set stays.

## Wrong guesses and failures

- I expected a stalling coordinator to be the shared session's weakness. With the fallback, `shared` was no worse, even beside a paused replica. `direct` lost two of its six rounds by 54 and 84 ms, on the most starved hosts.
  Beside the paused replica the fallback served 59 to 71% of the envelopes, so both protocols would have to stay.
- I expected almost no timeouts without a fault, but 4 to 10% of the envelopes had one at 100,000/s. I did not trace them. One late member delays every envelope of a block, and one coordinator's hedge budget covers only about a sixteenth of the blocks.
- The worst run of `shared`, with 1,353 ms, had a machine of clients with 47% of steal time. 852cd2d9 had 1,394 and 1,540 ms beside such a machine.
- A first trial on one machine had a load average of 190. It checked the scripts and the receipts, and its times mean nothing.

## What stands in the way of 186 ms

At 12,000/s the goal is within the noise on quiet hosts: the best runs of 852cd2d9, `shared` and `apart` had 183, 179 and 181 ms. At 100,000/s their best had 226, 223 and 223 ms, with at most 6% of steal time at any party.
The table divides that round with the median party's mean of each stage. The remainder is a difference between a median and means, and I did not trace it.

| Part, ms | Limit | 852cd2d9 | `shared` |
|---|--:|--:|--:|
| to the parties and back, as the links were set | 30 | 30 | 30 |
| from the envelope to its applied block | 47 | 85 | 85 |
| the wait for five cosignatures | 15.5 | 18 | 17 |
| signing | 0.3 | 8 | 7 |
| the remainder: the client queue, the last signer, the log signature and the client's own work | 0.3 | 85 | 84 |
| **p50** | **93** | **226** | **223** |

- **The log key is not the obstacle.** The goal is 40 ms away. A task waits 3 to 5 ms for the log signature, and sharing its session frees at most 1.4 of the servers' 28 cores at this rate.
- **Ordering takes 38 ms more than its limit,** whoever signs the checkpoint, although the median party is idle for 28% of the time. [Where the time goes](where-the-time-goes.md#after-the-gap-follows-the-load) attributes that to bursts on shared cores.
- **The client queue needs more envelopes than the parties can afford.** They take 2,900 a second, or one from each client in 137 ms. The shared session raised that by 2 to 6%, because the payouts themselves take most of the CPU time at this rate.
- **The hosts.** The same build had 303 to 321 ms when one party lost a third of its CPU time and two others a tenth. That is far more than any variant changed at this rate without a fault.
