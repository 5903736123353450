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
