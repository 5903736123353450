# Vector arithmetic

## Problem

Nonces and the check of R were 80% of a signer's time, and the arithmetic of one signature allocated about 11 KB. A
throwaway AVX-512 prototype had shown a factor of 2.9, without a proven bound, a timing test or erasure.

All times are from a shared AMD EPYC machine at a load average of 40 to 115 on 32 cores. Each is the best of 40 short runs,
with the binaries alternating. `ed25519.Verify` took 49 to 61 µs in them. Differences under 15% are noise.

## Result

µs for each item, for 128 items on 80 keys, with messages of 1 to 600 bytes (`BenchmarkStages`). The sum counts the first
three columns four times.

| Version | Nonces | Parse | Shares | `NewSession` | `Aggregate` | Sum | Sum at 32 items | KB allocated |
|---|---|---|---|---|---|---|---|---|
| before | 22.8 | 0.74 | 18.4 | 33.3 | 9.5 | 211 | 207 | 11.3 |
| scalar backend, before the XOR scan | 20.7 | 0.39 | 16.8 | 36.8 | 9.0 | 197 | 214 | 3.3 |
| vector, first kernel (`2b014f1`) | 4.5 | 0.17 | 8.2 | 12.3 | 5.3 | 69 | 89 | 3.3 |
| vector, without spills, in the same run | 3.6 | 0.14 | 5.9 | 9.1 | 3.5 | 51 | 66 | 3.3 |
| the same, in the run of the first two rows | 4.5 | 0.17 | 7.1 | 10.2 | 4.5 | 62 | 69 | 3.3 |

| µs (`BenchmarkOperations`, `BenchmarkLogKeySession`) | Before | Scalar | Vector |
|---|---|---|---|
| constant-time secret·G, one of 24; encoded, except before | 10.1 | 10.6, before the XOR scan | 1.6 |
| a·P, one of 128 | 30.2 | 28.0 | 6.9 |
| one term of a sum of 128 | 6.7 | 6.4 | 2.4 |
| SHA-512 of 200 to 600 bytes and its reduction | | 0.93 | 0.47 |
| one signature under a party's key | 17.3 | 14.2 | 8.3 |
| one of 128 signatures under one frequent key, tables in cache | | 10.8 | 3.1 |
| a log key session, all five signers and the coordinator | 520 | 444 | 426 |

A multiplication of eight lanes has about 130 arithmetic instructions, 65 of them multiplications. Four pipes, two of which
multiply, need at least 33 cycles. It takes 18 ns here, on cores whose other hardware thread is busy. Multiplications and
squarings are now 37% of a signer's arithmetic, and SHA-512 is 13%. No other function exceeds 8%.

On `custody dev`, with `custody bench --rate 2000 --batch 100 --duration 4s` at a load average above 110, all processes took
1,325, 1,439 and 1,338 µs a signature in the vector build, and 1,648, 1,599 and 1,609 in the scalar build of the same commit. No
answer was wrong. At that rate the work for each block dominates, and the noise is as large as the difference.
`custody verify` of 15,000 receipts on Zipf-distributed keys took 1.14 to 1.18 s of CPU before, 0.82 to 1.04 s in the scalar
build and 0.60 to 0.66 s in the vector build.

## Decisions

- **The batch interface is a field element of eight lanes**, with concrete types. Generics would call through dictionaries
  and move every temporary to the heap. The scalar backend loops over the active lanes, so one point costs one lane.
- **Straus's method stays for the scalar backend** and for sums below 16 terms, where the two methods took the same 120 µs.
  By operation count, fixed windows would cost the scalar build 30% more additions. So the doubling and addition formulas
  exist twice: for one point and for lanes.
- **Buckets, with a window in each lane.** Lanes then never conflict, and the addend is affine and broadcast. By operation
  count that is a quarter cheaper than one term in each lane, which was not built. Weights have 127 bits, so that their
  signed digits fit three passes.
- **Five columns, not nine.** The factor 19 goes into an operand, which halves the conversions of quotients. The generator
  proves that no exact integer exceeds 2^62.79 for operands of four terms each; five terms fail. The largest product in the
  formulas is three terms by four.
- **Bounds are checked at run time too.** Types for each bound would have allowed an in-place addition to break them. A
  counter costs one scalar addition, on pipes that are idle.
- **One digest for both nonce scalars**, truncated to 252 bits each, in place of two digests and two wide reductions. It
  runs twice for each share. Not measured by itself.
- **Wide tables for the parties' keys:** 64 additions in place of 102, for 387 KiB a key.
- **Signatures lose the witness of R.** Only `Verifier.VerifyBatch` read it, and only tests called that.

## Failures and wrong guesses

- **The kernel was planned for 31 registers.** Go 1.26 allocates 15. It also orders instructions by source position, so an
  inlined `Broadcast` from another file, and all that depended on it, came last. With constants in memory and the quotients
  passed through memory, no spill remains: an addition of eight lanes fell from 238 to 156 ns, and a doubling from 203 to 140.
- **The scalar build gained little.** Dropping the conversions between two field libraries is within the noise. Scanning
  XOR differences, with two instructions a word in place of three, took a nonce from 21.8 to 19.5 µs.
- **Precomputing the identity's words** for the vector lookup changed nothing: 62 against 64 ns.
- **`Aggregate` of one item got slower**, 56 to 64 µs against 51, because its public left side went through the secret
  path, with an inversion and an erasure. With the variable-time table it takes 43 to 46.

## Not done

Votes and cosignatures are still signed by `crypto/ed25519`. Three signatures for each block and party would save about
2 µs a payout by estimate, which does not justify a second signing routine for long-term keys. No Intel processor was
measured; its 64-bit vector multiplication is slower.

## Timing test

40,000 samples of eight secrets. The largest |t| of two runs, against a threshold of 4.5:

| Backend | Zero against random | Fixed against random | Control, smallest |
|---|---|---|---|
| scalar | 2.4 | 1.3 | 43 |
| vector | 2.3 | 1.6 | 96 |

That control did eight more additions, which is far more than a cache miss. With one addition and 150,000 samples, at a load
average of 170, the vector backend gave 3.6 and 3.1 with a control of 99. The scalar backend gave 2.7 and 0.9, but its
control only 4.6, so that run barely resolves a leak of this size.

## Review

A model that had not written the code read it and the disassembly of the kernels, and found no wrong result, bias or leak.
But three defects that it planted passed all tests: nonces of 240 bits, weights of 32 bits, and a share without stack
erasure. The reference had taken its nonces from the code under test. Each defect now fails a test.
