# The approval service, and the review of a file

## The problem

The parties answer `approval_required` only after a round of consensus. The goal was that 12,000 single calls a second, which all need the service, add at most 10 ms to the p99 and a tenth to the parties' CPU time.
So the gateway must know beforehand which payouts need an approval, and the other payouts must not wait for the service.

## How the gateway knows

| Option | Judgement |
|---|---|
| send first, and ask after `approval_required` | Two rounds for each payout. It is the case `SecondRound` below, and remains as the fallback. |
| ask about every payout | Payouts that need no approval would wait, and would depend on the platform's endpoint. |
| query each key's allowances | Not built. A query needs an envelope of its own, and the SDK allows 160 a second. |
| learn a bound for each key from refusals | Not built. Each key's first payout takes two rounds, which with millions of keys is most payouts. No answer says that an approval was unnecessary, so a learned bound must also expire. |
| a bound in the configuration, `ask_above` | Chosen. A wrong bound costs time and never an answer, and a counter shows it. |

## Only the parties refuse

A retry of a logged payout must get its receipt, even if its account has left the allowlist. A lookup before each refusal would do that, at the price of another mechanism. Instead the gateway sends the payout whatever the services
have said. The parties look up the ID first, so their answer stands, and only `approval_required` gets the services' reasons. If an undecided service could complete the quorum it becomes `unavailable`.

## One response, two lines

The gateway merges the payouts of many callers into one call. With one response, an endpoint that hangs would delay the allowlisted payouts of other callers by its timeout. So the response is JSON Lines, and the allowlist's approval is flushed first.
The service merges its own calls to the endpoint with the same code.

## The allowlist

- It is a set of SHA-256 hashes of the key and the destination. Such a map has no pointers, so the garbage collector does not scan a million rows under load. A million IBANs load in 1.8 s on one core (`BenchmarkParseAllowlist`).
- An account number alone is no destination. A British sort code and an Australian BSB both have six digits, so the clearing system is compared too. A BIC is compared except in SEPA, since outside it a foreign bank could be given a listed IBAN.
- An unknown column refuses the file, because it might be a status that excludes a row.

## The review of a file

- The request has messages and instructions, and no summary that could be wrong. The reader checks each instruction against its hash, and hashes each message as it adds it up, in one pass.
- The largest payouts do not reveal a theft in many small ones, so the review also has the largest sums for one destination.
- The totals come last, so that no amount of text scrolls them away. Every field is quoted, which escapes line breaks and bidirectional controls.
- For a million private payouts on three cores, one run each: the request took 20 s and has 626 MB. Two reviews took 4.9 s and 5.5 s, with 342 MB and 432 MB of memory. The approval has 43 MB.

## Measurements

`BenchmarkService` in `test/approvers` sends 12,000 single calls a second for 20 s through real processes, with 30 ms between the parties and TLS to the service. In the case `Unneeded` the keys have the same approvers, and every payout is within the owner's limit.

A first attempt on 8 to 11 cores of a machine that other work saturated proved nothing. The p99 of `Unneeded` was 194, 1,879 and 178 ms. That of `Allowlist` was 247 ms once, and two runs had 7,214 and 63,822 misses.

Then on an otherwise idle machine with 32 cores (AMD EPYC, AVX2), at `a6b021b`, in three alternating rounds. No run had a miss. In the third round, except for `Unneeded`, the host withheld 34 s of CPU time, against at most 4 s in the others.
CPU time is in µs for each payout, and that of the parties is the sum of all 14 processes. The histogram's steps are about 1.7 ms.

| Case | p50, ms | p99, ms | parties | gateway | service | payouts in an approval |
|---|---|---|---|---|---|---|
| `Unneeded` | 139.9, 137.2, 137.2 | 167.4, 159.3, 159.3 | 317, 287, 287 | 239, 235, 235 | 0 | |
| `Allowlist` | 142.8, 142.8, 144.2 | 165.7, 165.7, 167.4 | 307, 307, 321 | 262, 266, 282 | 40, 40, 42 | 28 |
| `Endpoint` | 145.6, 144.2, 147.1 | 169.1, 165.7, 172.5 | 311, 298, 329 | 274, 260, 291 | 58, 54, 62 | 28 |
| `Allowlist` with a `batchGap` of 4 ms | 142.8, 142.8, 148.6 | 169.1, 165.7, 177.7 | 310, 304, 340 | 263, 255, 287 | 29, 28, 32 | 52 |
| `SecondRound`, one run | 259.4 | 292.2 | 499 | 338 | 16 | 153 |

- By the medians, the allowlist adds 6.4 ms to the p99 and 7% to the parties' CPU time. The endpoint adds 9.8 ms and 8%. Both meet the goal, the endpoint barely.
- The third round alone misses it: 12% for the allowlist, and 13 ms and 14% for the endpoint. The baseline's own runs differ by 8 ms and 10%, so these runs cannot show a margin.
- The service and the endpoint were on the gateway's machine, and the endpoint answered at once. Their real round trips and the endpoint's work add to the latency.
- Asking first saves 126 ms of the p99, and 39% of the parties' CPU time, against a failed first round.
- The guess was that halving the signatures would lower the parties' CPU time. With a gap of 4 ms it did not measurably, and only the service saved some. So the gap stays at 2 ms.
