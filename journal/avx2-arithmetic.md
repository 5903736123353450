# AVX2 and Go 1.27

## Problem

The vector arithmetic needed AVX-512 and exactly Go 1.26. Many servers have only AVX2. They ran the scalar backend, with which a
profile of the whole cluster had shown about half the goodput. Production was also tied to a toolchain whose support will end.

All times are from two virtual cores of a shared AMD EPYC (Zen 5), at a load average of about 70 on 32 cores. "AVX2" means that
processor with `GODEBUG=cpu.avx512f=off`. No processor that really lacks AVX-512 was timed.

## Go 1.27

Go 1.27 renames loads, stores and shuffles, changes the type of shift counts, and emulates rotations by a constant.

| Option | Result |
|---|---|
| a generated file or a set of wrappers for each Go version | not built; every kernel or wrapper would exist twice |
| only the part of `archsimd` that both versions share (chosen) | A load or store is a pointer conversion, and shift counts are unsigned. No file depends on the version. |

With `RotateAllRight`, Go 1.27 emitted two shifts and an OR for each rotation of SHA-512. `RotateRight` by a constant vector is one
instruction in both versions. Eight blocks then took 361 ns with Go 1.26 and 369 ns with Go 1.27, against 349 ns before (best of eight).
The other kernels differed by less than the noise.

## The representation

The roofline counts arithmetic instructions for one multiplication of four lanes. Zen has four vector pipes, two of which multiply.
Skylake has three integer pipes, of which two also do floating-point work. The times are for eight lanes, as the best and the mean of 20
alternating runs of throwaway kernels, which had the right instructions but were not checked for correctness.

| Representation | Multiplications | Other arithmetic | Cycles at least, Zen | Skylake | All instructions | ns |
|---|--:|--:|--:|--:|--:|--:|
| ten integer limbs, `VPMULUDQ` | 109 | 134 | 61 | 81 | 425 | 47, 60 |
| twelve floating-point limbs, exact products | 156 | 55 | 78 | 106 | 441 | 60, 74 |
| six floating-point limbs, split products (chosen) | 79 | 100 | 50 | 90 | 345 | 36, 45 |

The scalar field takes about 110 ns for eight multiplications, and the AVX-512 field 15. Two more were ruled out on paper:

- **Five floating-point limbs** would need 25 split products in place of 36. But a column of two sums of two elements reaches 2^104,
  so the high unit is 2^54, and the sum of the low parts is no longer exact. Integer additions would repair that, at one more instruction a product.
- **The method of the AVX-512 field** needs the low 44 bits or more of each column from integer multiplications. AVX2 gives 32.

Ten limbs would be about 10% better on Skylake by the count. They also need a bias in each subtraction, have ten limbs to add, swap
and copy, and cannot take sums of four elements, because 19 times a limb must fit 32 bits. The point formulas would have needed extra carries.

The order of the six-limb kernel's instructions mattered as much as the representation, because Go allocates 15 registers:

| Order | Stack accesses | ns, best and mean |
|---|--:|--:|
| row by row | 116 | 71, 77 |
| column by column | 43 | 41, 49 |
| three columns at a time | 8 | 37, 47 |
| row by row, with a store after each row, so that operands are loaded again (chosen) | 0 | 36, 45 |

In the product, the store is that of the limb that the row first needs times 19. The final kernel takes 38 ns, and a square 29 ns.
At an assumed 4 GHz that is 1.5 times the roofline, on cores whose other hardware thread is busy. Go emits only the form of multiply-add that
overwrites a factor, so each product costs a load and a copy besides its four arithmetic instructions.

The generator proves that no exact value of a product exceeds 2^51.86 units, of the 2^53 that are exact. It accepts operands of five terms, and refuses six.
Limbs are signed, because unsigned ones make a column four times larger, beyond that limit. A load therefore ends with a pass of carries.

## Decisions

- **An element still has eight lanes**, so the formulas, digits and batch sizes are unchanged. The AVX2 backend skips the upper four when they are idle.
- **The lookup permutes 32-bit half-words**, eight lanes at a time, since AVX2 has no variable permutation of 64-bit words. The window stays
  at 6 bits: 93 ns a lookup beside 307 ns an addition. Seven bits would save 6% by count, for a table of 227 KB in place of 132.
- **Buckets start at 40 terms**, not 16. With AVX2, 24 terms took 226 µs against Straus's 161, and 128 terms 484 against 802. The 40 is interpolated.
- **No function mixes the instruction sets.** The compiler may use AVX-512 encodings anywhere in a function that has a 512-bit value.
- **The metric keeps `vector` for AVX-512**, so that existing queries keep their meaning.

## Failures and wrong guesses

- **SHA-512 in four lanes first gained nothing:** 860 ns for four blocks. For an unsigned `ShiftAllRight` by a constant, Go 1.26 moves the count
  into a register with a legacy SSE instruction. Shifts by a constant vector took that to 494 ns, and the encoding of eight points from 180 to 131 ns.
  128 hashes now take 79 µs against 96 with `crypto/sha512`. No AVX2 kernel has an SSE instruction left.
- **`GODEBUG` proves nothing about the instructions.** A planted 64-bit signed shift of a 256-bit vector needs AVX-512, and this processor would execute
  it. The test under QEMU fails on it with an illegal instruction. That test takes 0.6 s; the package's other tests took over 100 s there, so they run natively.

## Secrets

The disassembly has AVX-512 encodings only in the functions of that backend, with both Go versions. In the AVX2 functions of the secret path,
the conditional jumps test only the stack bound, loop counters, slice lengths, the row index and the number of active lanes. None has a gather, a masked access or a
move from a vector to a general register. The erasure tests pass with each backend and Go version; both halves share one scratch space, which the erasing run overwrites.

Welch's |t| for 150,000 samples, against a threshold of 4.5, one run each:

| Backend | Go | Zero against random | Fixed against random | Control |
|---|---|--:|--:|--:|
| AVX2 | 1.26.8 | 2.1 | 1.6 | 16 |
| AVX2 | 1.27.3 | 1.5 | 1.3 | 21 |
| AVX-512 | 1.26.8 | 1.6 | 0.7 | 73 |
| AVX-512 | 1.27.3 | 1.7 | 1.5 | 75 |

## The signer's scalar work

µs an item for 128 items with AVX-512, in three alternating rounds. Each figure is the best of 25 runs of 5 ms, and each row includes those above it.

| Change | Nonces | Shares |
|---|---|---|
| none (`51262f7`) | 2.99, 3.13, 3.23 | 4.81, 4.89, 4.90 |
| a table of G/8, in place of dividing each secret by 8 | 2.99, 3.13, 3.11 | 4.75, 4.88, 4.89 |
| the seeds of a batch from one ChaCha20 key (`2043469`) | 2.63, 2.71, 2.77 | 4.84, 4.96, 5.01 |
| not a product: the seed is not hashed at all | 2.47, 2.46, 2.53 | 4.69, 4.77, 4.95 |

- **The table gained nothing measurable**, though a profile had promised 2%. It stays, because it removes an operation on secrets.
- **One key for a batch saves 13% of a nonce.** Each seed had cost a read of `crypto/rand` and a digest. The hedge is unchanged, since the key is such a draw.
  Fresh randomness for each seed protected only against a copy of the process made within one batch, and a copy made just after it repeats the nonces anyway.
  **It was reverted all the same.** The rule is that each nonce has its own fresh input from `crypto/rand`, which an auditor can check in one line. The gain was 1.5 µs a signature, under 1% of
  the cluster's time. The figures of goodput in this file were measured with the change.
- **The nonces' hashes stay serial.** The last row is the most that lanes could save: 0.35 µs a signer, or 1.4 µs a signature, which is under 1% of the cluster's time.
  Lanes would save about two thirds of that, and would put seeds into a buffer that needs its own erasure.
- **Reducing digests** modulo the group order is 9% of the shares' time, in five Montgomery multiplications of `edwards25519`. Our own reduction would save about 1.5 µs
  a signature by estimate. It was not built, so that all scalar arithmetic stays in that library.

## Result

µs for all the arithmetic of a signature, which is the sum that [the first backend's journal](vector-arithmetic.md#result) defines, at `2043469`. The three rounds
alternate, and each stage is the best of five runs of 10 ms. The load average rose to 220 during them.

| Backend | Go | 128 items | 32 items |
|---|---|---|---|
| scalar | 1.26.8 | 157, 150, 169 | 152, 156, 162 |
| AVX2 | 1.26.8 | 81, 90, 76 | 100, 99, 107 |
| AVX2 | 1.27.3 | 77, 82, 86 | 105, 103, 109 |
| AVX-512, before this work | 1.26.8 | 40, 43, 50 | 53, 59, 59 |
| AVX-512 | 1.26.8 | 41, 46, 46 | 53, 54, 58 |
| AVX-512 | 1.27.3 | 40, 41, 49 | 51, 56, 69 |

AVX2 is 1.9 times as fast as the scalar backend at 128 items: nonces 2.9 times, group commitments 1.9 times, and shares only 1.5 times. The scalar backend skips zero digits in the
last two, which lanes cannot. The gain of the seeds, about 1.6 µs, is within this table's noise.

The whole cluster and its generator then shared eight cores, with AVX-512 off and an overload of 80,000 payouts/s in calls of 20, for 6 s a run.

| Build | Goodput, 1,000/s | µs a signature | Signers' µs |
|---|---|---|---|
| the fourth version (`9c60989`), scalar | 22.6, 20.1, 20.6 | 341, 361, 341 | 170, 175, 166 |
| before this backend (`b96909a`), scalar | 21.0, 17.9, 17.1 | 344, 425, 429 | 167, 208, 209 |
| the same with the AVX2 backend | 29.7, 27.2, 30.3 | 249, 271, 239 | 95, 110, 96 |
| the fourth version, 15 minutes later | 20.0, 22.2, 21.2 | 384, 355, 358 | 189, 179, 180 |
| `7121ca8`, with the seeds' change, alternating with the row above | 28.9, 33.0, 31.2 | 253, 234, 226 | 96, 90, 94 |

That is 1.44 to 1.49 times the fourth version's goodput. **The goal of 1.7 times is missed.** In one profile of the last build, package `curve` and its scalar field took 39% of all
CPU time, the kernel 17%, the Go runtime 14%, `edwards25519` 6% and SHA-256 4%. The AVX2 multiplications and squarings are 21%. At their roofline they would save 7% of the total,
and the goal needs 14%, so at least half must come from outside the arithmetic.

SHA-256 in lanes was not built. Its 4% is the most that it could save, AVX2 lanes are unlikely to beat the SHA instructions, and it needs batch interfaces in the tree, the state and the gate.

With AVX-512 on, in 1,000/s:

| Build | Three rounds | Five later rounds |
|---|---|---|
| the fourth version | 42.1, 43.2, 48.6 | 43.1, 46.2, 44.1, 49.7, 44.6 |
| `7121ca8` | 40.8, 39.1, 45.7 | 44.0, 36.1, 45.6, 42.6, 38.5 |
| `7121ca8`, with `curve`, `frost` and `entropy` from before this work | | 39.7, 41.5, 38.4, 39.1, 36.1 |

`7121ca8` is about 5% slower than the fourth version, and the last row shows that this work is not the cause. Replicas, signers and the SDK all take more time. The cause was not found.

## On a processor that lacks AVX-512

All figures above hide AVX-512 on a processor that has it. These are from a 32-core AMD EPYC machine on which `custody --version` reports none. They alternate `9c60989` with `c91a10b`, which
also has the credits and every other change since the release, and no longer draws seeds from ChaCha20. The data directories were on tmpfs. No answer was wrong.

| | `9c60989`, scalar | `c91a10b`, AVX2 |
|---|---|---|
| Goodput on 8 cores, with 80,000/s offered in calls of 20 | 20,978; 20,842; 22,646 | 33,245; 32,242; 35,134 |
| p99 of its answered calls, ms | 936; 865; 790 | 1,014; 814; 1,024 |
| CPU time for a signature at 12,000/s, 32 cores and 30 ms RTT, µs | 612; 587; 584 | 451; 465; 414 |
| p99 at that load, ms | 139; 136; 136 | 132; 133; 132 |

The ratio of the median goodputs is 1.58, against a goal of 1.7. With AVX-512, the same commits without the changes of this file had about 12% less goodput than the release, in five alternating
rounds on a busy host, and about 5% less with them. Replicas, signers and the SDK each took about 15% more CPU time, which suggests smaller envelopes under the credits. The cause was not traced.
