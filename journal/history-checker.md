# History checker

## Problem

The fault scenarios judged the product by its own verifier and its own audit, and saw nothing of the signers. Reuse of
one party's nonce leaks that party's share without repeating a final nonce point, so no client can see it. The checker
was written from the service's stated guarantees, the docs and the protobuf files. The implementation was read only afterwards, and only
around the lines that the mutations change.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| What to keep of a receipt | 24 bytes by log index, and two maps of 64-bit hashes: 87 bytes a request, measured | Whole receipts are about 2 KB each, 80 GB for 40 million. Not built. |
| How to check one chain | Keep each root by size, and recompute all of them in one pass over each honest party's final log | Consistency proofs between all heads need a request for each head. Monitors still check one for each poll. |
| Which tree heads count | Any with one valid honest cosignature, even in an invalid note | Only valid checkpoints would miss an honest party that cosigns a Byzantine party's fork. |
| Real-time order | In the same pass: the latest first send so far must not be after this entry's acknowledgement | A general linearizability search is not needed, since the log gives the order. |
| Send time | The scheduled time, which is never after the real one | It can hide a reordering but cannot invent one. |
| Note parser | Our own | `x/mod/sumdb/note` returns nothing after one invalid line, and we need the valid lines of invalid notes. |
| Which signers get a tap | All seven | A Byzantine party's signer is unmodified, and it is the only one that gets altered messages. |

## Defects planted in the product

`CUSTODY_MUTATIONS=1 go test ./test/history -run Mutations -v`, one run each. The overlay is passed in `GOFLAGS`, because
the SDK is linked into the test and a mutated `custody` binary alone would not change it.

| Defect | Scenario | Violations | Did the scenario's other checks fail? |
|---|---|---|---|
| The signer keeps used nonces | `replay-commitments` | 96 `reused-nonce` | no |
| The signer does not check the opening | `request-unlogged` | 216 `ungated-share` | no |
| Nonce seeds are a counter | `none` | 191,872 `repeated-commitment`, 1,694 `reused-nonce` | no |
| The SDK trusts one refusal | `refuse-and-log` | 14 `false-refusal` | yes |

The third gave no repeated final nonce point and only valid receipts: the binding factors differ. Only the tap shows it.

## Result on the product

All 42 scenarios of `TestFaults` passed, in one run, with no violation. So did 6 s of `BenchmarkFaults/none` at 12,000/s:
74,433 receipts and 341,994 shares, with no record blocked on the queue. A run of 40 million requests has not been made.

## Wrong guesses

- Healthy runs show up to about 20 refused jobs, which looked like a defect. In the three runs examined, all were requests
  for the log key during start-up, before the signer held its share.
- `send-small-order-commitments` looked unable to fail, because a refill joins the end of a pool of 4,096 and the scenario
  uses few nonces. The coordinators' `invalid_commitment` counters rose on all five honest parties, so it does reach them.
- The oversized frame of `flood` looked likely to end the Byzantine party's own connection. The lane's limit is 1 MiB, so it is sent.

## Measured cost

Single runs on a busy 32-core AMD EPYC machine:

| Figure | Value | Command |
|---|---|---|
| CPU time of a request, without the tap | 74 µs, or 0.9 cores at 12,000/s | `go test ./test/history -run - -bench RecordOutcome -benchtime 150000x -cpu 2` |
| retained memory of a request | 87 bytes | the same |
| final download of five parties, over loopback | 5 µs an entry | the same |
| CPU time of a request, with seven taps and without their TLS writes | 106 µs, or 1.3 cores at 12,000/s | a CPU profile of `BenchmarkFaults/none` |

By extrapolation, 40 million requests retain 3.5 GB. Set `GOMEMLIMIT=5GiB`, or Go's heap grows to twice that. Calls
without a receipt are kept whole, except for their messages.
