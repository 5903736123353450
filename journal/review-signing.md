# Model review of signing

A model that wrote none of the code read it at commit 92d297d. This is not a human audit, nor a security proof.

Scope: `frost` with `curve`, `signer`, `relay` and `coordinator`. Sources opened: `GetSessionValues` of the BIP 445 draft,
the Go and assembly source of CIRCL 1.6.5's `fp25519`, and the coordinate functions of `filippo.io/edwards25519`. The Olaf and
ROAST papers were not opened, and RFC 9591 was not read again: statements about them are from the model's own knowledge.
Only the tests of these packages were run, with no fault scenario, benchmark or timing measurement.

Result: no way was found to leak a key share, reuse a nonce, release a share past the gate, output an invalid signature or
charge an honest party with invalid data. Three findings let a faulty party waste capacity or memory.

## Fixed

Each test failed before its fix. The wire format is unchanged.

| Commit | Who | Finding | Fix | Test |
|---|---|---|---|---|
| 96609d2 | two parties | A probe is recognizable, as one old index, and blamed nobody. Two parties that were late only as the probe's other members failed 20 of 20 simulated probes of an honest party, which so stayed on probation. | Such a late member gets probation; at most 2 of the 20 probes fail. | `TestLateHelpersCannotKeepPartyOnProbation` |
| be7d6ba | a coordinator | The relay decoded requests without the field limit. 256 KiB of empty cosignatures allocated 16 MB. | It uses `transport.Unmarshal`. | `TestRequestOfEmptyCosignaturesIsRefusedBeforeDecoding` |
| 356f5fe | the signer's replica | Queues are bounded by frame size, but empty list elements grow up to 50 times when decoded: about 3 GB in seven queues (calculated). | List lengths are checked before a job is queued. | `TestJobWithOverlongListIsNotQueued` |

## Not fixed

| Finding | Consequence | Why it stays |
|---|---|---|
| The hedge secret comes from `crypto/rand`, like the nonces. RFC 9591 hashes in the key share. | If that source is predictable from the signer's start, one share reveals the key share. | Hashing in the identity secret would close this, but nonces must not derive from anything stored. Commit 4ccb454 corrects the comment, which claimed more. |
| A snapshot of a signer's memory holds its unused nonces. | Each resumed copy can sign with the same nonce, and three shares reveal a key share. The copy must also resume its TLS session, which its own replica can arrange. | A process cannot reliably detect this. Never snapshot, clone or checkpoint a running signer. |
| Nonce scalars, hash states, table masks and the weighted sum in `VerifyKeyShares` pass through unlocked Go memory, and not all copies are zeroed. | With swap, a leftover nonce and its share give the key share. | Go cannot control these copies. The manual requires no swap, or encrypted swap. |
| Opening a pool maps and locks 128 KiB on the signer's reading goroutine, and is not charged to the coordinator. | A coordinator that reconnects without pause delays other jobs. Not measured. | Each attempt needs a TLS handshake, and refills are charged. |
| A party can open, fill and close pools without end. | At most two coordinator goroutines and 21 MB of commitments a party (calculated). | It is bounded. |
| The field limit admits 32,768 fields, and counts a packed list as one. | One frame allocates up to 4 MB at a relay, and over 64 MB at a signer from its own replica (calculated). | The memory is transient, and an overlong list ends the connection. |
| Shares that arrive after their batch has finished are not verified. | A late invalid share gives probation, not exclusion. | They are never used. |

## Checked without a finding

**Binding factor.** It is SHA-512 of a domain, the signer set, D, E, the public key and the message: the fields of BIP 445,
in its order. Only the last has a variable length. D and E are hashed after multiplication by 8, so the eight witnesses of a
point give one value. R = G replaces the identity, as in BIP 445.

**A lying coordinator.** It chooses D, E and the signer set freely. R is checked against D + ρ·E, so the challenge and the
Lagrange coefficient are functions of the input of ρ, and cannot vary while ρ stays fixed. That is what attacks on
concurrent sessions need. The gate requires exactly four or five signers. The set is not authenticated by the signature.

**Batch check.** `Sign` computes no share before `verifyPackage` returns, and returns all shares or none. Each equation gets
128 fresh bits from `crypto/rand`, drawn after the package has arrived. Timing can reveal weights only once they are spent.

**Nonces.** `takeNonces` removes them under the scheduler's mutex before any check. A range that is partly used, or wraps
around 2⁶⁴, erases what it took. A refill for a replaced pool is discarded and zeroed. Pools end with the connection, and the
workers end before their workspaces are reused or unmapped.

**Gate.** The checkpoint cache is keyed by size and root. The signer splits the opening itself, the log key is never found by
public key, and `frost.Sign` has one caller in the signer.

**Secrets in arithmetic.** They reach only SHA-2, the library's scalar operations and `MultiplyGenerator`, which scans whole
table rows and negates by conditional swap. The `Multiplier` gets only public values and weights. Projective coordinates never
leave the process. One comparison, of z with zero in `storePoint`, has no constant-time guarantee; its result is always the same.
This was read in the source, not in the compiled code. CIRCL's generic path is constant-time only where `bits.Mul64` is.

**Libraries.** CIRCL's operations accept any 256-bit value and aliased operands, but its documentation promises neither.
`storePoint` reduces before it converts, and conditional swaps get only 0 or 1. `ExtendedCoordinates` returns copies, which
`EncodeAll` and `HasSmallOrder` overwrite. Commit 4987cde compares the field with `math/big` on carry and reduction boundaries, and
`VerifyWithTable` with `crypto/ed25519` on non-canonical keys, R and s. The curve tests pass with ADX, with
`GODEBUG=cpu.adx=off`, with `-tags purego` and with `GOARCH=386`. No ARM processor was tested.

**Recoding.** The Booth digits cover 255 bits. The non-adjacent form of a scalar below 2²⁵³ ends at position 253, and has at
most one digit a position for each term, so no row overflows.

**Exact verification.** R is 8 times a witness and is compared by its canonical encoding, s is canonical, and keys pass a
subgroup check. So a batch with a signature that `crypto/ed25519` rejects passes with probability 2⁻¹²⁸. `Aggregate` is the
coordinator's only source of signatures.

**Blame.** An honest share satisfies its own equation whatever the other members commit to, since that equation is checked
with the member's own commitments. Signers accept the identity as D or E, so a member that cancels the others causes no honest
refusal. Pool IDs are unique within a relay process, and the coordinator's pools end with their connection, so a commitment is
never paired with another nonce. An honest party can still get probation for being late.

**Bounds.** A job is charged more bytes at the relay than at the signer, so a coordinator cannot overflow a signer's queue and end
its connection. Seven budgets of 10 MiB fit the send queue of 96 MiB. `relay/signers.go` and `signer/jobs.go` already used the
bounded decoder.
