# Clients in TypeScript and Python

## Problem

A backend that is not in Go had to batch, retry and verify by itself. The retry is the dangerous part: after an unknown outcome, a later refusal does not mean that nothing is logged.

## Decisions

| Question | Choice | Why |
|---|---|---|
| When is a batch sent? | At once, if one of 16 calls is free | A timer adds its delay at low load. Under load the queue fills while the calls are busy, so batches grow by themselves. |
| A refusal after an unknown outcome | The code is `unavailable` | A flag beside the refusal's code would be ignored by the callers that need it. |
| A whole call gets 400 or 413 | Split the batch | One lone surrogate makes the body invalid JSON, and would fail 999 other callers. |
| Python's connections | One for each call | A reused connection that the gateway has closed turns a call that was never sent into an unknown outcome. |
| Python's interface | `concurrent.futures.Future` | Threads wait for it and `asyncio` wraps it, so there is one implementation. |
| The TypeScript verifier | The status page's module, copied by the build | The Go binary embeds it and must build without Node, so its source stays JavaScript. A typed class wraps it. |

One Go test drives both installed packages through the same scenarios, and the Python verifier joined the cases that the Go and JavaScript verifiers already shared.

## Speed

`BenchmarkClients` with 20,000 payouts, one run each, on a host with a load average of 35 to 39. The rates include the process's start and its printing of each receipt.

| Payouts a second | Without a verifier | With one |
|---|--:|--:|
| TypeScript, at first | 8,641 | 638 |
| TypeScript, with caches | 10,926 | 2,570 |
| Python, in both runs | 2,568 and 3,944 | 1,735 and 1,527 |

WebCrypto is asynchronous, and a receipt took about 20 calls of it. The receipts of one batch share most of their path, so the verifier now caches the hashes of nodes and the imported keys.
It caches promises, because the receipts of a batch are verified concurrently: with the earlier cache of results, each of them verified the same checkpoint.

## The cost of comparing receipts

Since [each receipt is compared with its payout](bugs/clients-receipt-of-another-payout.md), a client without a verifier parses the message and the instruction, and hashes the latter. The table has three alternating runs of 15,000 payouts.
The client shared three CPUs with a real cluster, at a load average of 42 to 51. The CPU time is that of the client's process.

| Client, without a verifier | CPU time a payout, in µs | Payouts a second |
|---|---|---|
| Python, `de5420b3` | 81, 74, 91 | 6,089, 6,801, 5,277 |
| Python, first comparison | 260, 241, 177 | 1,971, 2,158, 3,345 |
| Python, after profiling | 151, 211, 206 | 3,605, 2,361, 2,381 |
| TypeScript, `de5420b3` | 78, 63, 68 | 9,833, 12,403, 11,031 |
| TypeScript, first comparison | 170, 212, 210 | 5,680, 4,908, 4,572 |
| TypeScript, after profiling | 93, 118, 117 | 10,084, 6,715, 7,231 |

**TypeScript.** WebCrypto's digest had the most samples, since each call goes through a thread pool. The verifier now uses Node's own SHA-256 from Node 20.16 on, and WebCrypto elsewhere.
It also keeps one `TextDecoder`, checks the order of members without a sorted replacer list, and skips the lenient search for a type that the message's last bytes already show. These changes were measured only together.
With a verifier, a payout fell from 584 and 566 µs to 418 µs in both runs of 8,000.

**Python.** `json.loads` and `json.dumps` built a decoder or an encoder for each call. Without that, the lenient search and the sorting of equal fields, the check of one receipt in a loop fell from 27 to 18 µs.
The gain in a real run is smaller than the spread of the runs. There, checking and settling took 58 to 74 µs a payout instead of 74 to 98. The checks also compete with the submitting thread for the interpreter's lock, so 10,000 payouts went in 355 to 458 calls instead of the release's 128 to 275, each with its own connection.

**A second attempt for TypeScript** gained nothing. These are µs of CPU time a payout in three alternating runs, for a process's second 10,000 payouts, on two CPUs that also ran the cluster.

| Client, without a verifier | CPU time |
|---|---|
| `de5420b3` | 59, 62, 61 |
| today's | 84, 81, 81 |
| today's, without the comparison | 53, 61, 66 |
| today's, with Node's `transcode` in place of `TextDecoder` | 85, 76, 86 |

So the comparison is the whole difference. Its time is spread over the hash, two patterns, three parses and the base64, none with more than a quarter. `transcode` saved 5 µs a receipt in a loop, but nothing measurable in the client.

**A third attempt** measured more payouts, and did gain with `transcode`. Each checkpoint has em dashes, so `TextDecoder` leaves its path for ASCII, and had the most samples of the profile.
These are µs of CPU time a payout in four alternating runs, for a process's second to fourth 10,000 payouts, on three CPUs that also ran the cluster.

| Client, without a verifier | CPU time |
|---|---|
| `de5420b3` | 46, 55, 51, 57 |
| before | 76, 76, 80, 79 |
| **with `transcode`** | 62, 72, 73, 72 |

So the excess fell from about a half to a third. The rest is the comparison: three calls of `JSON.parse`, a hash and their garbage. We found no way to remove one and keep the check.
In a loop, decoding and parsing a receipt took 24 µs with `TextDecoder`, 16 with `transcode`, 18 as Latin-1 with the dashes replaced by escapes, and 13 if the gateway wrote those escapes. We did not change the gateway's bytes for that.
