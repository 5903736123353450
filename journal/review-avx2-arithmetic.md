# Model review of the AVX2 arithmetic

A model that wrote none of the code reviewed the AVX2 backend and the Go 1.27 build of `internal/crypto/curve` at 233f9e5, and nonce
generation at aef374b. This is not a human audit. It found no wrong result, no secret-dependent branch or address, and no AVX-512
instruction on the AVX2 path. It found one property of nonces that the packages' tests did not protect, and added two tests.

## Checked

"Both versions" means Go 1.26.8 and 1.27.3, with `GOEXPERIMENT=simd`. The reviewer's scripts were temporary.

| Subject | Method | Result |
|---|---|---|
| Limb bounds | A separate interpreter read the generated multiplication and squaring. It kept each value as a polynomial in the input limbs and in one bounded symbol for each rounding. | With operands of four terms, the largest exact value is 2^51.85 units, of 2^53. An output limb exceeds half its radix by at most 2,175, of the 2^17 allowed. Five terms also pass, and six fail. No value is subnormal. |
| Algebra | The same interpreter subtracted x·y from the sum of the output limbs. | Every coefficient is 0 modulo p, so both kernels are right for all operands within the bounds. A control with 17 for 19 fails. |
| Canonical form | Read the generator. | Each limb of 8p exceeds that of any operand, and one pass of carries leaves a value below 2p. |
| Differential test | Witnesses, products, sums of products, doublings, differences and hashes, against `edwards25519` and `crypto/sha512`. Batch lengths were 0 to 80, and 13 more near the limits of 384 and 1,024. Inputs included points of small and mixed order, 0, ±1, powers of two and repeated digits. Each lane of 1 to 25 points got each point of small order and five invalid encodings. | All 75,791 comparisons agree, for each of the three backends and both versions. They also agree under QEMU's Haswell. |
| Branches and addresses | Ran `ComputeWitnesses` on 1, 4, 5, 8 and 19 secrets under Valgrind's Memcheck, with the secrets marked as undefined. | In both versions the package's only report is the comparison in `findZeroLanes`, which checks the curve equation of the public result. A control that indexes a table by a secret is reported. Go's stack switches also cause reports in the runtime and the standard library, with or without the marks; those were ignored. |
| Timing | One run of the timing test with AVX2, on a busy machine. | Welch's statistic was 3.5 and 1.2, against a threshold of 4.5. The control gave 37.1. |
| Erasure | Ran the tests with both vector backends and versions. With AVX2, removed the erasure of the temporaries, of the prefixes and of the stack, one at a time. | The tests pass, and detect each removal. |
| Stack depth | The first call builds the table while it holds secrets, and the erasure test tolerates a different first run. Measured that call with Go 1.26. | It uses 3.9 KB with AVX2 and 4.1 KB with AVX-512, of the 8 KiB erased. Later calls use 2.3 KB. |
| Nonces | Compared `frost` and `entropy` with 9c60989. Gave two lanes one seed. | They are unchanged: each seed hashes its own 32 bytes of `crypto/rand` with the secret state. The vector SHA-512 gets no seed. A test detects the shared seed. |
| Instruction set | Disassembled the package in both versions' `custody`. | Only the 14 functions named for AVX-512 have an EVEX prefix or a mask register. No function has a gather or a `maskmov`. |
| Older processors | Ran `--version` and the digest of all operations on ten QEMU models, in both versions. | Haswell and EPYC Rome select AVX2. Haswell without FMA, AVX2, AVX or XSAVE, Opteron G5, Sandy Bridge, Nehalem and `qemu64` select the scalar backend. All digests agree. The committed test detects a planted AVX-512 shift, and a missing check for FMA. |
| A whole cluster | Ran `custody demo` with every process under Valgrind, which has no AVX-512 (Go 1.26), and with `GODEBUG=cpu.avx512f=off` (both versions). | Each run generated keys, signed and verified 12 of 12 payouts, and audited the log. |

## Findings

| | Severity | Finding | Change |
|---|---|---|---|
| 1 | medium | The code was right, but the tests of `frost`, `entropy` and `nonce` did not require nonces to depend on the long-term secret. They passed when `GenerateNoncesAt`, `AddNonces` or `InitializeState` ignored its secret input. A weak `crypto/rand` would then have revealed key shares. | `TestNoncesAreDistinctIfRandomSourceRepeats` and `TestStateDependsOnLongTermSecret` detect all three defects. |
| 2 | low | The erasure test passes with AVX2 when `eraseTemporaries` omits its run on a zero scalar, which overwrites registers. | None. The design page states that no test covers registers. |

## Not checked

Register contents; a real processor without AVX-512; power and frequency channels. Memcheck cannot run the AVX-512 backend, and does not
model the latency of an instruction. The conversions between limbs and words rest on `kernelgen`, reading and tests.
