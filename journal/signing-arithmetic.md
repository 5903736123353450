# Signing arithmetic

## Problem

A 4-of-7 signature has eight nonce commitments. RFC 9591 has every signer and the coordinator check each for
membership in the prime-order subgroup: 40 checks a signature, at about one `crypto/ed25519.Verify` each. The budget of
the whole service is 6 × `Verify`, of which 3.5 were meant for signing.

Times are from a shared AMD EPYC machine with a load average of 20 to 140. Microbenchmarks give the best of eight short
runs, in which `Verify` took 42 to 49 µs; differences under 10% are noise.

## First version

It kept the RFC's values, and cost 11.8 × `Verify`. These parts of it remain:

1. **Witnesses.** A point P travels as W with 8·W = P, in affine form. Validating one takes under 1 µs in place of 47.
   It costs 64 bytes in place of 32. R is computed on the witnesses, so its own witness comes free.
2. **One inversion for all encodings of a batch.** Not measured by itself.
3. **Exact batch verification.** With R's witness and a key of prime order, a random linear combination equals strict
   verification.
4. **A nonce is a seed** for both scalars, because locked memory is scarce without root. The hedge is a per-signer secret
   and not the key share, so that one pool serves all keys.

What was left: five parties each computed R with a four-point multiplication, and the eight fixed-base multiplications.

## Each change

µs an item, for 128 items on 80 keys (first row: 256 on 256). The sum counts the first three columns four times.

| Version | Nonces | Parse | `Sign` | `NewSession` | `Aggregate` | Sum | × `Verify` |
|---|---|---|---|---|---|---|---|
| first version | 24.5 | 1.3 | 70.8 | 0.1 | 109.9 | 496 | 11.8 |
| RFC 9591, own tables and Straus, R computed once, cached keys (`6149715`) | 22.7 | 1.3 | 48.5 | 68.2 | 10.8 | 369 | 8.1 |
| FROST3 (`dd2544c`) | 22.3 | 0.6 | 17.0 | 37.6 | 10.4 | 207 | 4.5 |
| FROST3 on CIRCL's field (chosen) | 18.3 | 0.6 | 12.8 | 29.5 | 7.3 | 164 | 3.8 |
| RFC 9591 on CIRCL's field | 17.3 | 1.2 | 36.3 | 51.8 | 7.4 | 278 | 6.5 |

The primitives by themselves, in µs (`BenchmarkOperations` in `internal/frost/curve`):

| Operation | `edwards25519` | Own code on its field | Own code on CIRCL's field | `curve25519-voi` |
|---|---|---|---|---|
| constant-time fixed-base multiplication | 12.3 | 10.6 | 8.7 | 6.1 |
| one variable-base multiplication | 36 | 33 | 25 | 21 |
| a term of 128 | 9.1 | 7.4 | 5.5 | 4.5 |
| Ed25519 verification with a table for the key | 45 (standard library) | 18.5 | 14.0 | |

The last row serves cosignatures, of which every signer verifies five for each checkpoint.

Outside the arithmetic, a signer's heap is so small that it was collected 15 times a second. Half of the allocation was
multipliers that `sync.Pool` had dropped. With a plain stack of them and a 32 MiB ballast, the seven signers allocate 15 KB
a signature in place of 33, are collected 28 times in 5 s in place of 524, and use 326 µs in place of 399 (one run each;
the two were not measured apart).

## RFC 9591 or FROST3

Both were built with every other change, and run on the whole service: `custody dev`, then
`custody bench --rate 12000 --duration 5s`. CPU in µs a signature:

| Version | Signers, each run | As × `Verify` | Replicas and signers | Items a batch |
|---|---|---|---|---|
| first version | 1,040; 962 | 14.8; 13.2 | 1,841; 1,823 | 54; 44 |
| RFC 9591 | 508; 469; 539 | 6.8; 6.8; 8.5 | 1,016; 1,103; 1,275 | 57; 33; 45 |
| FROST3 | 326; 293; 304 | 4.9; 4.0; 4.6 | 1,012; 812; 941 | 33; 44; 31 |

Other load ran beside all of them. The first version's runs lack the ballast. An earlier pair,
before the garbage collector's fixes and at a load average above 130, gave signers 679 (RFC 9591) and 463 (FROST3).

FROST3 won, and not narrowly: an RFC signer checks four full-size terms and hashes eight points, a FROST3 signer one and
two. The package shrinks from 576 to 192 bytes. The RFC variant is commit `6149715`, which `dd2544c` replaces. The replicas'
figure says little here: it moves more with the batch size and the machine's load than with the scheme.

What FROST3 costs:

- Auditors know the RFC, and no published vectors cover FROST3 on Ed25519. So the plain reference, which reproduces the
  RFC's vectors, takes a common binding factor as its only difference, and the product must match it byte for byte.
- A signer no longer sees its own commitment. A stale request gets a useless share on fresh nonces, where it used to get a
  refusal. Only the coordinator that sent it sees that share, and blame is never passed between parties.
- The commitment's MAC also rejected an erased nonce. `Sign` now tests for a zero seed explicitly.
- The RFC warns that with one binding factor the set that committed need not be the set that signs. The factor covers the
  signer set, as in BIP 445.
- A member can cancel the others' commitments, if it learns them. Refusing an identity D or E would put the honest signers
  on probation, so they sign, with R = G if need be, and the share check names that member. `Aggregate` must then skip its own
  equation, which is about the identity and not about G.

Computing R once moves 30 µs an item before the round trip, onto worker goroutines, and takes 160 off the rest of the path.

## Libraries

| Library | Speed | Upkeep | Use |
|---|---|---|---|
| `filippo.io/edwards25519` 1.2.0 | slowest | maintained; the standard library's code | scalars, encodings, key generation, the reference |
| `github.com/cloudflare/circl` 1.6.5 | field multiplication in about half the time (MULX, ADX) | maintained; its README calls parts experimental | `math/fp25519` only |
| `oasisprotocol/curve25519-voi` | 15 to 30% faster than our code (AVX2) | last commit 2023 | not used |

`curve25519-voi` hides coordinates, so every point would cost 2.4 µs to encode and 2.6 to decode. With about 50 of those a
signature that exceeds its gain; this is an estimate, not a build. Every result of CIRCL's field passes the curve equation
in `edwards25519` before it is used.

## Failures and wrong guesses

- **Larger fixed-base tables** do not help a constant-time multiplication: every entry of a row must be read. Windows of 4,
  5 and 6 bits took 11.9, 9.1 and 10.4 µs. The scan is over a third of the time, and unrolling it gained nothing.
- **Pippenger's method** lost at the sizes that occur: 702 against 483 µs for 64 terms, and 1,910 against 1,395 for 256, which is a full
  session. It won at 1,024 (4,258 against 7,110). That was an uncommitted benchmark, without mixed additions. Sessions of 512
  items would gain about 0.3 × `Verify` by estimate and quadruple their latency, so the limit stays at 128.
- **The first whole-service runs** showed signers at twice their arithmetic. Part was the garbage collector (above).
- **Two fault scenarios went blind.** They changed a job's indexes or opening and kept its package. Signers now refuse that for
  a false R, whether or not the gate works; a product mutation that ignores the opening survived. Forged jobs now carry a
  package of identity points, which is valid for any message.
- A test expected two signers who exchange their shares to be blamed. The sum is unchanged, so the signatures are valid and
  nobody is blamed. That is correct: blame covers shares only when an aggregate fails.

## What remains

The target of 3.5 × `Verify` for all signing work is missed: the arithmetic alone is 3.8, and nonces are 45% of it. At
12,000/s a batch has about 33 items, and there is one log-key session for each: five signers, about 500 µs of arithmetic and as many
messages as a payout session. Fewer checkpoints a second would cut both overheads, at the price of latency.
