# Accepted calls can take over 2 s under overload

Status: fixed. Rank 2.

**Found by** the models that measured several clients.

**How it showed.** On links of 25 Mbit/s, accepted calls took 3 to 9 s. Beside batches of 32 MB, a quiet caller of the same gateway had 31 to 62% of its calls refused.

**Cause.** A client assumes 12,000 requests a second until it has measured the cluster, so its first window is far too large for a small one. A gateway has one queue for all its callers.

**Attempt.** The [rebuilt window](../admission-window.md) brought the p99 to 1.0 to 1.9 s in most runs. It was 2.2 to 3.3 s on saturated machines, and up to 4.1 s for clients that start together. A gateway with a fifth of a core answered after up to 15 s. A smaller first window would refuse calls at the start of a load that a normal cluster carries. The quiet caller was not measured again.

**Second attempt.** The window was halved once an answer took twice the base latency, until the client had measured half of the assumed rate. That passed every model test, and brought this bug's case to 1.7 s. It was no fix: ten times the capacity still gave 2.3 to 3.3 s, and 30 clients 2.2 s or more, since the window fills before such an answer arrives. It could also slow the start of a normal load, which was not measured, so it was not kept.

**Fix.** The parties now [grant credits](../credits.md). All clients together start with 2,048, and fewer if the processors are saturated. Large calls have their own queue, so they cause no refusal of small ones. The gateway [charges a batch for its requests](../gateway-stock-server.md#batches-at-a-gateway-that-lacks-cpu-time).

**Test.** `TestOverloadOfAVerySmallClusterKeepsPromisedLatency` and `TestLargeCallsCauseNoRefusalOfSmallOnes` in `internal/sdk`.
