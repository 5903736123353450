# Large calls and full mempools

Forty submitters that each sent 15,000 payouts at once [halted the log](bugs/limits-full-mempools-halt-the-log.md). The cause had been inferred from metrics, so we traced it first.
All runs here had the seven parties, 41 gateways and the load on five shared cores, with 100 Mbit/s and an RTT of 30 ms. Those cores sign about 30,000 payouts a second. Each figure is one run.

## The trace

There were two halts. The simulation, which has no CPU time, showed the inferred one as soon as its clients ignored their grants: 8 of 10 schedules missed 2 s. Room for proposals and shares ended that.

The real processes showed another. They fetched only a few megabytes, and most proposals were complete at the voters. Yet a step of the event loop waited for about 0.4 s, and each term ended before its votes had arrived.
A profile gave 40% of a replica's CPU time to decoding the clients' envelopes and their copies, on forty goroutines. The credit window also rose from 2,600 to 300,000, because a submission that its client released after a timeout counted as delivered.
We had expected the mempool's fix alone to end the halt. With it, the log still stood for 25 s, in a run that shared its cores with our tests.

## Clients

| Option | Result |
|---|---|
| Admit the call's fixed envelopes of 512 requests one at a time. | Not built. With 400 clients, one envelope each is 200,000 requests in flight. |
| Cut each part to the free credits, and wait until those are half of the grant. | Chosen. Waiting keeps the parts large, and 96 credits is the least. |
| Follow only the measured grant. | A sole batch would need several rounds, and each could meet a stalling signer. |
| Let each unsaturated client send a multiple of its grant. | Not built. The sum over the clients would be several seconds of queue. |
| Let the parties divide one call's worth of credits among the clients, as a field of the grant. | Chosen. A sole batch still goes out at once. It is capped at 400 bytes a credit, so that large messages do not fill a link. |

Large calls start one after another, so that an overload refuses whole calls. A call of at most half the size takes turns with the started ones, or a file's batches would wait for one batch of large messages.

| Load | Before | After |
|---|---|---|
| 40 × 15,000, with retries | 15,608 receipts after 52 s, and 55 of 76 quiet payouts failed | all 600,000 in 24, 26 and 36 s, with no `unavailable`; quiet p99 1.5, 1.9 and 1.6 s; at most 0.2 s without a block |
| the same, with two parties down | | 25 s; quiet p99 1.3 s |
| the same payouts in batches of 500 | 27 s | 17 and 22 s; quiet p99 1.1 and 1.3 s |
| 24 × 1,000 messages of 16,000 bytes | 256 receipts after 36 s | 23,983 of 24,000 in 41 s; quiet p99 2.2 s |
| one batch of 15,000, nine times | 0.43 to 0.60 s | 0.44 to 0.60 s |
| 12,000/s, p99 in three runs | 178 to 249 ms | 162 to 172 ms |
| 60,000/s in batches of 1,000, p99 of the accepted calls in three runs | 1.0 to 1.5 s | 1.2 to 1.8 s |

A freeze that was submitted 4 s into the first load took 1.95 s, measured once, from the start of `custody governance submit` to its exit. That run signed all 600,000 in 25 s, with a quiet p99 of 1.4 s.

The run of 36 s shared its cores with our builds. The large batches reach only 66 to 91% of the rate of the small ones. All forty calls stop sending after 7 s, and their callers wait for at least a second before the next attempt. The gateways also decode the unsent requests again, on the same cores.

We left the order of frames on a connection as it was, and drop no queued frame. The grant now bounds that queue, and the slowest small call beside a batch of 45 MB took 1.2 s.
Letting small calls and jobs overtake needs four queues, since a job must follow its envelope. A lagging party can also still use the copy of an envelope that others have ordered.

## The mempool

| Room | Bound | Rejected |
|---|---|---|
| an account's share | 32 MiB divided by the accounts that hold envelopes, and at least 8 MiB for governance. The sum grows with the logarithm of their number. | A part of the free bytes has a strict bound, but a few hundred busy submitters leave nothing. |
| a leader's proposals | 128 MiB for each leader. An honest leader's block costs at most half of that. | Without a bound, one block of tiny requests costs 450 MB. With one bound for all leaders, a faulty one could use it up. |
| expired envelopes | 256 MiB. Further ones stay in their quota. | Without a bound, a submitter could fill the memory during an outage. |

With two obstructing parties beside the flood, the slowest envelope of 100 simulated schedules took 2.9 s, and 7 schedules exceeded 2 s. The blocks kept coming. Fetching further ahead did not help. That is [an open bug](bugs/flood-beside-obstructing-parties.md).

## Clients that ignore their grants

These runs used forty gateways of the previous release. They vary widely, so they only suggest an order.

| Replicas, each row with the mempool's fix | Longest time without a block |
|---|--:|
| one tolerance for all clients, and a busy answer only when an earlier submission ends | 32 s, beside our tests |
| also no throughput from timed-out submissions | 3.3 s |
| without the delayed busy answer, and with a deferred envelope submitted once a peer has it | 14 and 12 s |
| also one processor for the decoding of such clients | 5.5 and 6.7 s |

We kept the last. Delaying the busy answer needs a queue for each connection, and a client does not learn that the party lacks the envelope of its jobs.

Large messages from such gateways still fill the links, and the log then stands for about 9 s at a time, as it did before. Pausing the reads of such a connection gave 14 s. We believe that the sockets' buffers took the whole load.
A later trace found [other causes, and their fixes](full-links.md).

## Separate machines

The runs above were limited by five shared cores, so they cannot show whether the links or the coordination limit a burst. The question for separate machines: with four cores and 100 Mbit/s for each party,
do forty batches of 15,000 finish within 20 s, at the rate of small batches, while a quiet submitter and a freeze stay fast, and also with two parties down?

Seven parties had four cores and 100 Mbit/s each, at an RTT of 30 ms. Forty gateways, each of its own submitter, shared five machines of eight cores with their generators, which sent private payouts on 2,000 keys to `/v1/payouts`.
The generators compared every receipt with its request, and verified 2%. A quiet submitter on a further machine sent 20 payouts a second, and submitted a freeze 4 s into the load. `de5420b3` and `9c742937` alternated three times.
The busiest party's host withheld 9 to 56% of its CPU time. No answer was wrong.

| Load | de5420b3 | 9c742937 | Goal |
|---|---|---|---|
| 40 × 15,000 at once, with retries | at most 2,352 receipts in 31 s | all in 16.8, 15.5 and 14.7 s | 20 s |
| the same with two parties down | at most 15,000 | all in 19.4, 19.3 and 15.0 s | |
| 50,000/s in batches of 500, receipts a second | 45,100, 38,800, 47,000 | 44,600, 38,900, 46,100 | |
| 15,000 from each every 12 s, three times, receipts a second of those 36 s | 436, 338, 61 | 26,200, 24,500, 27,500 | **90% of the row above: 59 to 63%** |
| the other requests of that load | all `unavailable` | all `overloaded` | `overloaded` |
| the longest time without a block, under large batches | 6.9 to 24 s | 0.4 to 1.2 s, which includes the idle log's second | 2 s |
| the quiet submitter under large batches | over 90% missed | no miss, and a p99 of 1.2 to 1.8 s | **1 s** |
| the freeze under large batches, until the command exits | failed after 20 s | 1.5 to 4.0 s | |

With two parties down, single runs had 33,000 receipts a second in small batches and 20,700 in large ones, and quiet p99s of 1.9 and 1.5 s. Under small batches the freeze's command took 1.6 to 4.8 s before, and 3.2 to 5.3 s now.

That command also waits for a published checkpoint. So six more bursts of `6e56e0d0` timed its line "took effect": 1.4, 1.2 and 1.0 s, and with two parties down 1.3, 1.3 and 1.5 s. They were signed in 14.7 to 15.7 s, and in 18.6, 19.2 and 20.6 s.
Their quiet p99 was 1.5 to 1.9 s. Five earlier runs had no route to the public logs, so that command waited for 10 s more; without those it took 1.0 to 1.3 s in three, and 2.7 and 4.1 s in two, which we did not trace.

**Why large batches miss 90%.** All forty calls start together, and each stops sending after 7 s, so that the gateway can answer within 10 s. The links are then idle until the next round. They carried load for about 8.3 of each 12 s, at 84 to 91% of the small batches' rate.
Even a call that sent for all of its 10 s could reach only 83%. Callers that retry, as in the first row, leave no such gap.

**Why the quiet submitter misses 1 s.** The credit window is designed to hold 0.4 s of queue beyond a commit of up to 0.5 s, and had 49,000 credits at 44,000 payouts/s. The bottleneck is each party's link, whose queue the votes and the quiet submitter share.
These single runs changed the window's constants:

| Variant | Small batches: receipts a second, and the quiet p99 | A burst with two parties down: its duration, and the quiet p99 |
|---|---|---|
| unchanged | 44,100, 1.6 s | 15.4 s, 1.6 s |
| `toleratedCommitTime` of 0 | 49,100, 1.05 s | 15.5 s, 1.2 s |
| `sharedDelay` of 80 ms | 48,700, 1.2 s | |
| both | 47,300, 0.9 s | 18.4 s, 1.02 s |

The unchanged runs had the busiest hosts. No variant met the goal in both cases, and the tolerance is what [keeps packet loss from causing refusals](bugs/credits-packet-loss-refused.md). So we adopted none.
