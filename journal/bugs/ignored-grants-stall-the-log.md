# Clients that ignored their grants stalled the log

Status: fixed. Rank 1.

**Found by** the model that fixed [the halt under large batches](limits-full-mempools-halt-the-log.md), and by a model that tested that fix.

**How it showed.** Clients of de5420b3 send a whole batch at once. No block should be more than 2 s after the last, whatever a client sends. All runs had the parties and the clients on five shared cores, and each figure is one run.

| Load | Links | Clients of de5420b3 | Current clients |
|---|--:|---|---|
| 40 gateways with 15,000 payouts each | 100 Mbit/s | no block for 5.5, 6.7 and 2.5 s | at most 0.2 s |
| the same, with the gateways at the lowest CPU priority | 100 Mbit/s | 0.3 s, and a quiet p99 of 2.7 s | |
| 40 clients, batches of 2,000 messages of 6,000 bytes | 100 Mbit/s | 143 of 238 quiet payouts got `unavailable` | all 222 were signed within 1.3 s |
| 30 clients, batches of 1,000 messages of 16,000 bytes | 100 Mbit/s | no block for 2.5 and 2.6 s, and under 2 s twice | 0.6 s |
| 24 clients, batches of 200 such messages | 40 Mbit/s | 2.6 s | 4.1 s |
| 16 clients, batches of 100 such messages | 10 Mbit/s | all 9 s of the measurement, three times | the same, twice |

**Cause.** There were three causes in the product, and one in the link emulator. [The design](../full-links.md) has the traces.

1. Each client opened up to 32 TCP connections to each party. Hundreds of them made a full link drop about two fifths of all packets, and the round trip of the votes rose to 2 s.
2. An envelope was ordered once five parties held it. On full links the other two got it seconds later. They were different ones for each envelope, so no five parties could apply the same block.
3. Each envelope that waited for its client's grant polled the credit window every 25 ms. A starved replica then had 140 such goroutines in its run queue.
4. The emulator gave a connection one read for each turn. A stream of small votes so got a few messages a second, which explains the table's last row.

**Fix.** The n-th striped client gets 64/n stripes. While a link has a queue, an envelope of 128 KiB or more waits until all reachable parties hold it. Only the oldest waiting envelope of a connection polls.

| Load of de5420b3's clients | Longest time without a block, before | After |
|---|---|---|
| 15 clients with large messages, on 30 Mbit/s with a queue that drops packets | 3.0, 3.2 and 2.1 s | 0.3, 0.5 and 0.2 s |
| the fourth row above, with the corrected emulator | not measured | 1.0, 1.2, 0.6, 1.0 and 0.3 s |
| the first row above, with the parties on four cores and the gateways on two others; "before" lacks only the third fix | 1.5 and 4.0 s | 1.0, 0.8 and 0.7 s |
| the first row above, with all processes on the same six cores | | **3.9 s** |

We first filed the last row under [starved hosts](starved-hosts.md), which was wrong. [A trace of it](../full-links.md#abandoned-envelopes-and-decoding) found three more causes:

5. An envelope stopped counting against the grant when its submission ended, although it stayed in the mempool. The end of a later submission also made room for an earlier one.
6. When the calls timed out, their waiting envelopes were admitted. The log ordered some 200,000 payouts that nobody waited for, ahead of the quiet submitter.
7. Decoding took one of a replica's two processors, so each step of a vote waited in the Go scheduler.

An envelope now counts until it is applied or expires. One that has waited until its caller is about to leave is admitted only if a peer has it. Clients beyond their grants decode on an eighth of the processors.

| Forty gateways of de5420b3, all processes on five shared cores | Before | After |
|---|---|---|
| longest time without a block | 2.2, 2.4 and 5.2 s | 0.9, 1.4, 0.9 and 1.8 s |
| a quiet submitter's median | 5.0, 2.9 and 4.3 s | 0.32, 0.32, 0.36 and 0.32 s |
| its slowest call | 8.8, 9.0 and 9.0 s; 22 of 330 calls failed | 1.7, 1.8, 1.7 and 2.2 s; none failed |

The longest gaps after the fix are in the first two seconds, in which the gateways parse their batches on four of the five cores. With the gateways at the lowest CPU priority, the gaps were 0.4 and 0.5 s, and the slowest quiet calls took 0.8 and 1.3 s.

**Cost.** A client that connects after many others gets few stripes: four if it is the sixteenth. On a congested link, a large envelope takes about a round trip longer, and up to 4 s longer if a reachable party does not acknowledge it.
On starved hosts, the jobs of a client that ignores its grant wait longer behind its own envelopes. The forty gateways got 9,000 to 56,000 receipts in 22 s, against 14,000 to 73,000 before.

**Test.** Four tests each fail without their part of the later fixes:

- `TestAbandonedEnvelopesDoNotDelayAQuietSubmitter` bounds the quiet submitter's latency. It computes that from the envelopes ahead of it at a fixed rate of the log, and so does not depend on the machine.
- `TestEndOfLaterSubmissionsAdmitsNoEarlierEnvelope`
- `TestEnvelopeThatWaitedUntilItsCallerLeavesIsSubmittedOnlyOnceAPeerHasIt`
- `TestOverdrawnClientsDecodeOnAnEighthOfTheProcessors`

The earlier fixes have `TestStripesOfAllConnectionsAreBounded`, `TestListenerRefusesStripesBeyondTheGrant`, the mempool's `congestion_test.go` and `TestTurnAtABottleneckCoversSeveralChunks`.
`TestReleaseClientsThatFillTheLinksDelayNoBlock` runs real processes, but also passes without those fixes.
`BenchmarkReleaseClientsThatOverflowTheLinks` is the first row here. It showed the bug in each run, but is no test, because its emulator adds seconds on busy cores.

**The forty gateways** run against a real `clientapi.Server` on a virtual clock, in 3 s of CPU time. The simulated log applies 50,000 credits a second in the order of arrival. There are no links, peers or signers, so causes 1, 2 and 4 keep only the tests above.

| Cause that was put back | Test | Without it | With it |
|---|---|---|---|
| no envelope waits for its grant | `TestFortyGatewaysThatIgnoreTheirGrantsCauseABoundedBacklog` | the slowest quiet call takes 2.2 s | 9.8 s, and up to 102 of 110 are unanswered |
| 5, abandoned envelopes are free | the same, with calls of 3 s | 2.2 s | 9.8 s |
| 5, a later end makes room | the same, with releases in reverse order | 2.2 s | 6.0 s |
| 6 | the same, with calls of 9 s | no envelope is applied after its caller has left | 202 are |
| 3 | `TestOnlyTheOldestWaitingEnvelopeOfEachGatewayPolls` | 32,000 allocations a second | 148,000 |
| 7 | `TestOnlyGatewaysBeyondTheirGrantsWaitForTheDecodingLimiter` | at most 300 envelopes pass the closed limiter | all 1,200 do |

The calls of 3 s are those of a modified client, and [shorter ones still raise the grant](early-releases-raise-grants.md).
The first test's limit is 2.5 s, and not the promised 2 s. Decoding takes no virtual time, so the limiter delays nobody, and the grants alone allow a backlog of 2.2 s, or about 3.5 s at 30,000 credits a second. The real runs above also had more than 2 s without that limiter.
The test's first draft let the Go scheduler order simultaneous events, and varied from 2.0 to 3.3 s. With a seeded jitter, twelve runs were equal to the nanosecond, and thirty other seeds gave 2.2 to 2.3 s.

Forty gateways need at least two submitters, since [each can have 32](../../docs/reference/gateway.md). A tester who could start only 31 had the gateway of `custody dev` as the first. On real processes, the 33rd names the limit in `/readyz` and in each error.
