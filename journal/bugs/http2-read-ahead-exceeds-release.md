# An overloaded HTTP/2 connection buffers four times as much as at the release

Status: deliberate. Rank 2.

**Found by** a model that compared the tests with those of 97c0637.

**How it shows.** The gateway reads up to 32 MiB ahead on one connection. The release's test allowed 8 MiB.

**Cause.** The [admission stage](../gateway-retries.md) can refuse a call by its age only after it has read it. Its buffer holds a flow-control window of 8 MiB of bodies, and also the headers and the overhead of each stream.

**Attempts.** A gateway on one core got 8,000 calls a second for 5 s from `custody bench --frames`. The cluster and the generator shared three cores, and the builds alternated.

| Buffer, MiB | Window, MiB | Accepted p99, s | Lateness of the generator, p99, s | Receipts a second |
|--:|--:|---|---|---|
| 32 | 8 | 3.9, 2.8 | 2.3, 1.0 | 3,012, 3,965 |
| 8 | 8 | 5.0, 10.9 | 2.1, 8.5 | 3,815, 2,718 |
| 8 | 2 | 6.9, 4.2 | 3.7, 2.4 | 3,656, 2,851 |

The runs are noisy, but each with 8 MiB was slower than both with 32 MiB, probably because calls then wait in their sender. So we kept 32 MiB.
At 30,000 calls a second the generator was over 26 s late with every build, so those runs show nothing.

**Test.** `TestInputThatTheServerHasNotReadIsBoundedAndKept` in `internal/gateway/admission` checks the limit of 32 MiB, which the gateway's reference states.
