# Signing arithmetic

## Problem

A 4-of-7 signature has eight nonce commitments. RFC 9591 has every signer and the coordinator check each for
membership in the prime-order subgroup: 40 checks a signature. The reference's `DeserializeElement` takes 56 to 85 µs,
so the checks alone would cost over 2 ms, or 27 cores at 12,000 signatures a second.

## Choices

All of them keep the RFC's values. Tests compare shares, signatures and blame with `internal/frost/rfc9591`, which
reproduces the published vectors and shares no code with the fast path.

1. **Witnesses.** A point P travels as W with 8·W = P, in affine form. Decoding and validating one takes about 1 µs
   in place of 56 to 85. It costs 64 bytes in place of 32. The group commitment is computed on the witnesses, so the
   witness of R comes free.
2. **One inversion for many encodings**, in chunks of 64 signatures. Not measured by itself.
3. **Exact batch verification.** With R's witness and a key of prime order, a random linear combination equals strict
   verification. It takes 10 to 13 µs a signature on one key and 18 to 29 µs on distinct keys, against 48 to 78 µs for
   `crypto/ed25519.Verify`. A batch of one is slower: 73 to 107 µs.
4. **A 48-byte nonce**: a seed for both scalars, and a 16-byte MAC of the commitment. Pools live in locked memory,
   which is scarce without root. Storing both scalars and the commitment takes 192 bytes, and recomputing the
   commitment to recognize it would double the cost of `GenerateNonces`. The hedge is a per-signer secret and not the key
   share, so that one pool serves all keys.
5. **The coordinator parses its own package again** in `Aggregate`, at about 8 µs a signature, so that it and the signers
   run the same function. `NewSession` only copies, so the package leaves before any curve work.

## Figures

`go test ./internal/frost -run '^$' -bench . -cpu 1`, three runs, on a shared AMD EPYC machine with a load average above
20. The spread is that load. Batches of 256 items on 256 keys, in µs an item:

| Stage | Times a signature | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `GenerateNonces` | 4 | 30 | 46 | 46 |
| `ParseCommitments` | 4 | 1.7 | 2.3 | 2.4 |
| `Sign` | 4 | 80 | 87 | 126 |
| `Aggregate` | 1 | 143 | 104 | 159 |
| sum | | 586 | 643 | 857 |
| `Aggregate` with a culprit | | 241 | 263 | 371 |
| `VerifyBatch` | | 18 | 20 | 29 |
| `crypto/ed25519.Verify` | | 48 | 69 | 78 |

The sum is 9 to 12 times one `Verify`; the target for the whole service is 6. Five parties each compute R with a
four-point multiplication, and that and the eight fixed-base multiplications should be nearly all of it. Not tried yet: one
party computes R and the others check it in a batch, Pippenger's method, larger fixed-base tables, another curve library, FROST3.

## Wrong guess

A test expected two signers who exchange their shares to be blamed. The sum is unchanged, so the signatures are valid and
nobody is blamed. That is correct: blame covers shares only when an aggregate fails.
