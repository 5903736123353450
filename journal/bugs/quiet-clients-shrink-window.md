# Nearly idle clients make a busy one refuse payouts that the cluster can sign

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** At a round trip of 80 ms, 20 clients made four calls a second each. Another then started 6,000 payouts/s, and refused over half of them in the first second as `overloaded`.

**Cause.** The [window](../admission-window.md) starts at an equal share of the assumed capacity for each client with an open request. It grows once for each latency, and the admission took that for an overload.

**Tried and reverted (823ab78).** Once writes had waited for two round trips and a ping interval, the client took what the others left of 12,000/s, unless it had recently seen saturation.
With 3,000/s at 120 ms, the tester's script had 509 and 669 of 1,000 calls refused before that change, and none in two runs with it. The model showed no cost.

Another model then overloaded a real cluster of about 5,000 payouts/s with eight busy and ten quiet clients. By reading, each busy client claimed the same unused shares of the nominal rate.

| Build | Runs | p99 of the busy clients' accepted calls | p99 of the quiet ones |
|---|---|---|---|
| c04c911 | 3 | 1.1 to 2.2 s | 0.9 to 1.2 s |
| with the change | 4 | 4.7 to 8.8 s | 3.8 to 8.7 s |
| the same build without the claim | 2 | 1.9 to 2.1 s | 1.0 to 1.3 s |

In one run with the change, 4,679 of 24,000 calls also ended as `unavailable`. That is worse than this bug, whose refusals are immediate and send nothing.

**Left to try.** Divide the unused shares among the clients whose windows are full. The replicas' load reports do not count those.

**Fix.** The parties now [grant credits](../credits.md). They divide one window by the demands that the clients state, so a quiet client takes little, and busy ones cannot claim the same remainder. A client refuses calls only while three parties report saturation, so never while its grant grows.

**Test.** `TestQuietClientsCauseNoRefusalAtTheStartOfALoad` in `internal/sdk`.
