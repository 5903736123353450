# The admission stage against stock `net/http`

The [admission stage](gateway-retries.md) is 1,300 lines that rewrite HTTP/2 frames. A review found that a build with Go 1.27 bypassed it without an error: `http2.ConfigureServer`
now makes `net/http` serve `h2` before it consults `TLSNextProto`. So the question was whether to repair the stage or to delete it. **It stays**, because with Go's own HTTP client the stock server never recovered from an outage.

## The stock variant

Commit b53586a has it. The handler lets 2,048 calls a core run, and more while the run queue is short. The others wait on a stack, newest first, and get a precomputed 429 after 1 s, before authentication or decoding.
A layer below TLS merges writes. These single runs tuned it, on one core whose capacity was about 9,000/s, with `custody bench --frames` for 6 s.

| Variant | Goodput and accepted p99 at 20,000/s | At 50,000/s |
|---|---|---|
| the stage | 8,843; 1.0 s | 7,733; 1.2 s |
| stock | 863; 9.0 s | 157; 34 s |
| 4,096 running calls | 1,593; 7.8 s | |
| no merged writes | 1,659; 10.4 s | |
| 1,024 streams a connection | 4,985; 1.5 s | 4,066; 1.9 s |
| 512 streams a connection (kept for the comparison) | 7,205; 0.9 s | 6,152; 1.4 s |

Only the limit on streams helped, and for a doubtful reason. The frame generator ignores that limit, so the server resets its excess streams without a handler. Go's client obeys it, and opens a TLS connection instead.
The comparison therefore used both clients. A variant that refused after 100 ms did not finish its run.

## Comparison

The cases are those of `scripts/benchmark BINARY retries`, at fixed rates and with 200 keys. Each gateway had one core of an idle 32-core machine and scalar arithmetic, which gives about 5,500/s.
b53586a and a1df6e7 alternated three times. An outage pauses three parties for 10 s at 3,000/s, and callers time out after 2 s and retry after 1 s. Its load ends 20 s after the outage.

In the stage's third run the host withheld about a third of the CPU time, from its second case on. Those figures are in parentheses.

| Case | Stock, 512 streams | Stock, unlimited streams | Stage | Stage, Go 1.27 |
|---|---|---|---|---|
| outage, Go's client: last delayed call, s | never, three times | never, three times | 605 calls left; 18.2; (never) | 21.0; 17.8; (never) |
| the same: receipts a second | 300; 314; 307 | 306; 305; 305 | 2,887; 2,988; (479) | 2,921; 2,990; (454) |
| outage, frames: last delayed call, s | 16.3; 14.9; 19.5 | never, three times | 17.2; 17.4; 15.7 | 19.3; 15.4; 17.2 |
| stall of 3 s at 3,500/s: misses | 7,859; 9,407; 8,570 | 4,895; 5,506; 5,160 | 0; 0; (0) | 0; 0; (1,384) |
| 10,000/s, Go's client: goodput | 3,100; 2,265; 3,527 | 4,159; 3,221; 5,723 | 5,338; 5,607; (3,428) | 5,016; 5,935; (2,808) |
| the same: accepted p99, s | 5.2; 4.0; 2.1 | 1.7; 2.7; 1.3 | 1.0; 1.0; (5.9) | 1.0; 1.1; (6.5) |
| 12,000/s, frames: goodput | 5,963; 5,368; 6,043 | 2,168; 1,925; 2,247 | 5,664; 5,668; (3,349) | 4,931; 5,223; (3,169) |
| 30,000/s, frames: goodput | 5,640; 5,195; 5,110 | 564; 343; 286 | 5,326; 4,838; (2,959) | 4,734; 4,660; (2,730) |
| the same: accepted p99, s | 1.4; 1.4; 1.4 | 20; 15; 17 | 1.0; 1.1; (2.6) | 1.0; 1.1; (2.4) |

The variant with unlimited streams was built with Go 1.27, and the one with 512 gave the same picture on both versions. With the frame generator, 512 streams equal the stage, which I had not expected.
With a client that follows the protocol they do not, and they refuse thousands of calls in a short stall. The stage still misses its old goal of recovering within 15 s.

Go 1.27 ignores the choice of write scheduler. That cost the stage up to 13% of its goodput under overload. The build tag `http2legacy` restored it: 5,577 and 5,541/s at 12,000/s.

## The repair

| Option | Verdict |
|---|---|
| a listener whose connections have `ConnectionState` | It works only from Go 1.27 on. |
| a second server that gets each connection as unencrypted HTTP/2 | It needs one more goroutine and two buffers for each connection. Not built. |
| register only `TLSNextProto`, and call `ServeConn` (kept) | It is one code path for both versions. |

Without `ConfigureServer` the HTTP/2 server does not learn of a shutdown, so the stage gives it a GOAWAY as if the caller had sent one. The stage also writes the GOAWAY for its own connection errors, since Go 1.27's server has other error types.

## Batches at a gateway that lacks CPU time

The known issue said that accepted calls took up to 15 s at a gateway with a fifth of a core. Single calls did not reproduce it: with four busy loops on its core, their p99 was 1.0 to 1.2 s at up to four times the capacity.
Batches did. Each needed one permit, and the limiter issues at least 1,000 a second, so it never refused one. A batch now needs a permit for every two requests.
It pays after it has started, because collecting 7,500 permits first would delay a payout file by 0.25 s on an idle core.

| Accepted p99, s; goodput | Before | After |
|---|---|---|
| one core, 40,000/s in batches of 500, three alternating runs | 6.6, 4.0, 6.3; 23,800 to 24,100 | 2.0, 2.1, 1.8; 23,800 to 24,500 |
| the same at 15,000/s, which it holds | 0.20, 0.18, 0.18 | 0.19, 0.30, 0.22 |
| a fifteenth of a core, 6,000/s in batches of 100, one run | 9.0; 1,190 | 1.5; 786 |
| the same in batches of 2,000, each of which needs over a second | 10.4; 1,441 | 2.6; 1,918 |

A payout file of 15,000 rows at a round trip of 30 ms took 0.67 to 0.81 s before and 0.69 to 0.79 s after, in five alternating runs on 8 cores. With [credits](credits.md) in the SDK, the last two cases took 1.6 and 4.3 s. A quiet caller with 20 calls a second, beside batches of 3,000 at over twice the capacity of a tenth of a core, had no refusal and a p99 of 1.1 s.
