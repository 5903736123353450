# Model review of the vector arithmetic

A model that wrote none of the code reviewed `internal/crypto/{curve,frost,entropy}` and `receipt/batch.go` at d32f6a5. This is not a
human audit. It found no wrong result, nonce bias or secret-dependent branch. It found three properties that the packages' tests do not protect.

## Checked

| Subject | Method | Result |
|---|---|---|
| Limb bounds | Read each range and rounding rule of `kernelgen`, and each assignment of `termCount`. | The rules are sound under rounding to nearest. Every operand is a sum of at most four reduced elements. A test ties the committed kernels to the generator. |
| Differential tests | Ran them on the AVX-512 backend. | They pass, at the limb bounds and at each batch size limit. |
| Branches and addresses | Read the secret path. Listed the conditional jumps in the compiled kernels, `selectGeneratorMultiples`, `swapLanes` and `getDigits`. | The three kernels have none. The others test only the stack bound, the backend flag and public indexes. None uses a mask register or a gather. |
| Subnormal values | Read the exponent rule. | Every floating-point value is a multiple of 2⁻⁵¹. |
| Timing | One run on a busy machine. | Welch's statistic was 2.2 and 3.0, against a threshold of 4.5. The control was detected. |
| Erasure | Read the code and the compiler's escape analysis, and ran the test. | No local variable of nonce generation or of `AppendShare` moves to the heap. |
| Nonces | Read the derivation. | Each scalar is 252 bits of its own half of a domain-separated SHA-512 digest, within statistical distance 2⁻¹²⁷ of uniform. |
| Batch weights | Read `Batch` and its callers in `frost`. | Each weight is 127 fresh bits of `crypto/rand`. Nonce commitments are multiplied by the cofactor, and public keys pass a subgroup check. |
| Encodings | Read the decoders. | Affine coordinates must be canonical and on the curve. Commitments of small order are refused. |
| `verify` | Read `VerifySignatures` and `VerifyBatch`, and ran the comparison with the standard library. | Each cofactorless equation is checked by itself, with a canonical s and R. The verdict is that of `crypto/ed25519`, as in the release. Both accept keys of small order, which libsodium refuses. |

## Findings

The defects of findings 1 to 3 were planted together, and all tests of the three packages still passed.

| | Severity | Finding | Suggested change |
|---|---|---|---|
| 1 | high | No test detects biased nonces: `expandSeed` was cut to 240 bits. The reference signer takes its scalars from `expandSeed` itself. | Compare with an independent derivation, and test the frequency of each bit. |
| 2 | medium | No test detects short weights: `DrawWeight` was cut to 32 bits. | Require each of the 127 bits to vary. |
| 3 | medium | No test detects `AppendShare` without `RunAndEraseStack`. The erasure test covers only `ComputeWitnesses`, with its own callback. | Inspect the stack after `AppendShare` and `GenerateNoncesAt`. |
| 4 | low | `.ci/run` skips the timing test. Its control adds eight point additions and gave an infinite statistic, which shows no sensitivity to a small leak. | Use a smaller control, and run the test for each release. |
| 5 | low | `entropy.InitializeState` leaves the padded long-term secret in an HMAC state on the heap. | State this among the limits. |
| 6 | low | The comment on `SetTruncatedScalar` describes an early exit that the pinned library does not have. The packing of limbs and the last step of canonicalization rest on reasoning and tests, not on `kernelgen`. | Correct the comment and the design page. |

## Not checked

The source of the vector SHA-512 and of Straus's method, which handle public values; CIRCL's assembly; the timing of the scalar backend;
key generation's use of `Batch`; register contents; other processors; power and frequency channels. Fixes after d32f6a5 were not reviewed.
