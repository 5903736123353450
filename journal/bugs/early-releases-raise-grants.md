# A submitter that ends its submissions early raises its grant

Status: open. Rank 2.

**Found by** the model that simulated [the forty gateways](ignored-grants-stall-the-log.md). A second model ran it on real processes.

**How it shows.** One submitter's 32 connections each send 15,000 payouts, release the submissions after 1 s, and repeat them. The simulated log applies 50,000 credits a second, and decoding takes no time.
Another submitter then waits for about 6 s, and for 7.7 s with releases after 0.5 s. With the 9 s of an SDK it waits for 2.0 s. Neither SDK releases an unordered envelope when its caller leaves, so this takes a modified client.

**On real processes** the grant rises too, but the delay is far shorter. The likely reason is that a leader shares each block among the submitters, while the simulated log keeps the order of arrival.
The cluster was `custody dev --rtt 30ms --bandwidth 100`, on ten cores of a shared host. Each of 31 connections queued 15,000 requests every 2 s for 14 s, beside another submitter's 16 s of payouts.
With messages of 100 random bytes, that is 200 Mbit/s for each party. The control sends the same, and releases after 9 s.

| Flood | The other submitter | Release after 1 s | Control | Release after 1 s, with the fourth attempt below |
|---|---|---|---|---|
| 100 bytes | p99 at 20 payouts/s, none refused | 2.3, 2.0, 1.9 and 1.9 s | 1.1, 1.3 and 1.4 s | 2.6 and 1.7 s |
| 100 bytes | refused of 48,000, at 3,000 payouts/s | 26,113 and 24,888 | 17,899 and 17,350 | 26,947 and 19,120 |
| 100 bytes | p99 of the others among those | 2.4 and 2.4 s | 2.2 and 2.0 s | 2.3 and 3.2 s |
| 100 bytes, a sixth as many | p99 at 20 payouts/s | 0.59 s | 0.55 s | |
| 1 byte | the same | 0.75 s | 0.65 s | |
| 4,000 bytes, 200 Mbit/s | the same | 0.45 s | 0.47 s | |

A release after 0.5 s gave 1.8 s in the first row. That row's largest grant of one connection was 26,000 to 52,000 credits, against 500 to 900 in the control.
The longest time without a receipt was 1.5 s without the attempt, so the rank stays 2. The control shows that the refusals need no early release: a party reads every envelope from its link, whatever the grant.

**Cause.** A release within 2 s counts as a delivery even if the party has not committed the envelope, because faster parties may have answered it. The measured throughput so follows the releases, and the grant grows with it.
The abandoned envelopes count against that larger grant.

**Tried.** The table has the quiet submitter's slowest call in the simulation. The test's limit is 2.5 s.

| Rule | Release after 0.2 s | 0.5 s | 1 s |
|---|--:|--:|--:|
| unchanged | 9.9 s | 7.7 s | 6.0 s |
| 1. Only committed envelopes count as throughput. | 4.1 s | 4.0 s | 4.1 s |
| 2. That, and the shared tolerance is divided again for each envelope beyond its grant. | passes | passes | passes |
| 3. A released envelope counts when the party applies it. | 4.4 s | 4.3 s | 4.5 s |
| 4. That, with its latency measured until then, the division of 2, and its cost charged to its own connection while that is open. | 2.8 s | 2.8 s | 2.503 s |

The 4.1 s of the first attempt have a second cause. The tolerance of 16,000 credits is divided only every 10 ms, and connections that start a burst within that time each get all of it. Once the backlog had drained, the next burst so put over 300 envelopes into the mempool at once.

The second attempt passes, but a client releases as soon as four parties have signed. Three parties that are always slower would measure no throughput, and a client follows the third-lowest grant. We did not run that case.
The fourth has no such cost in principle. It still misses, because each connection keeps its highest sample, and their sum reached 116,000 credits a second beside a log of 50,000. It was also no better on real processes, where the links are the bottleneck. So the rule is unchanged.

By reading, no attempt would stop a modified client from raising its measured throughput, which also counts the response bytes that it only states.

**Test.** `TestSubmitterThatEndsItsSubmissionsEarlyCausesABoundedBacklog`.
