# The tests on two cores

The goal is that `go test -timeout 30m ./...` passes on two cores in under 10 minutes. **The time is missed.** A complete run
passed in 26 min 26 s with 47 CPU-minutes, with every change below except the release's settings: 13 minutes for `test/faults`, 6 for
`test/membership`, 3 for `test/e2e` and 4 for the rest. By itself, `test/faults` took 704 s.
All figures are single runs under `taskset`, on a 32-core machine with a load average of 40 to 160, so they are noisy.

## Where the time goes

A cluster is 15 processes. At 100 requests/s it makes blocks as fast as it can, and keeps two cores over 80% busy. The profile of a
fault scenario is flat: 40% is in the kernel, and the ordering loop and the transport's writer have about 8% each. The 56 scenarios hold
their faults for at least 4 s each with the margins, and then every party has to catch up under the load.

`go test` runs two packages at a time. The first guess was that this fills one package's waits with the other's work. It does the
opposite: a slower test runs its load for longer, and a returning party then has more blocks to replay.

## Changes

| Change | Measured on | Before | After |
|---|---|---|---|
| With fewer than eight cores, packages that start clusters take a file lock | the first 12 fault scenarios, beside `test/e2e` | 406 s | 184 s |
| | the first 13 tests of `test/e2e`, beside `test/faults` | 413 s | 133 s |
| The tested binary has the release's settings, and so the vector arithmetic. A signer's start is mostly nonce generation. | three tests of `test/e2e`, with AVX-512 | 41 s, 76 s of CPU | 30 s, 50 s of CPU |
| One `go list` instead of one for each package | `cmd/custody` | 10 s | 0.5 s, on eight cores |
| The history generator signs every 64th empty block, instead of each one that found its queue empty | `test/largelog`; not separated from the lock's gain | 332 s beside `test/membership` | 47 s alone |

## Not done

- Batching the fault tests' load and shortening their faults on small machines made the first cluster take 136 s instead of 211 s.
  It [was removed](review-fault-tests.md), because it is a weaker test.
- The consensus simulations (41 s of CPU), the storage tests (42 s) and the ceremony tests (15 s) spend their time in seeded faults
  and the checks after them. Only fewer seeds or less data would save much.
- `test/largelog` needs its 200,000 requests and 150,000 blocks: an ID run holds 131,072 pairs, and archiving needs two times 65,536 blocks.
- In `TestReplaceEveryPartyUnderLoad` (241 s), each new party replays all blocks of the load so far. A lower rate would be a weaker test.
