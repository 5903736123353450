# Namespaces and derived keys

## The problem

A platform needs a key for each merchant, because limits, freezes and monitors work by key. Each independent key needed five offline approvals and about 10 kB at each party, again at each refresh, and a
cluster had at most 100,000. The target is ten million. [Derived keys](../docs/design/keys.md#derived-keys) has the design that resulted. All figures below are from three cores of a shared AMD EPYC, with the vector build unless noted.

## Who adds the tweak

| Option | Result |
|---|---|
| Each signer computes the derived share sᵢ + t. | It creates a secret for each signature, which must be locked and erased. Not built. |
| The coordinator adds c·t to the sum, as in BIP 445. | Signers and blame would not change at all. But the released SDK would add nothing, and could not sign with a derived key. Not built. |
| **Each signer adds c·λᵢ·t to its finished share.** | The term is public, so no derived secret exists. The shares are those of an ordinary key, and the released gateway signs with them. |

Since `1f31f5f` a signer adds t to its secret instead, inside the function whose stack is erased. The share is the same, and that sum reveals no more than the secret does.

The coordinator's verifier checks the subgroup of each public key once, and caches 131,072 keys, which a million active keys would overflow. It now subtracts c·t and verifies against the root, so all keys of a
namespace share one term of the batch and no cache entry.

## The signer's check of the derivation

The first version derived each key anew, in one batch for each job (`1b9033a`). The guess was that 1.4 µs a key is too little to need a cache. A cluster at 5,000 payouts/s with Zipf traffic showed otherwise: the seven signers
took 80, 86 and 96 µs a signature with a million derived keys, against 84, 74 and 81 µs with 2,000 independent ones. And a job of one item pays a whole field inversion.

`derive.Cache` is a direct-mapped table of 8 MiB from tweak to public key. It still hashes each ID, which leaves the slots without pointers and makes a hit as binding as the hash. `BenchmarkComputeKeys`, in µs a key, drawn from a million keys:

| Traffic, job size | Without the cache | With it |
|---|---|---|
| Zipf, 250 | 1.52, 1.60, 1.70 | 0.55, 0.56, 0.62 |
| Zipf, 1 | 11.6, 11.8, 13.6 | 1.8, 1.9, 3.1 |
| uniform, 250 | 1.49, 1.62, 1.85 | 1.52, 1.68, 1.75 |
| uniform, 1 | 11.0, 11.6, 12.4 | 7.9, 9.5, 12.3 |
| Zipf, 250, scalar build, one run | 5.4 | 1.6 |

The cache stays, since it costs nothing where it cannot help. Checking all keys of a job in one random linear combination was not built: each logged key would need a square root and an estimated 25 additions, against 32 additions now.

## How a signer knows a root

The plan was to mark a root only where it is generated. That fails at the first refresh: a new signer reads only the entries of its own refresh, which had public keys and no names. It would have taken a root for a payout key, and found no root
for any derived key. So a resharing names the prefixes too, and the audit compares them with those of the generation. Both kinds of start entry have a new version when they name a root, so that a signer of the released program ignores them.

Sending the root entry as evidence with each job was the alternative. It adds a proof to every job, and a signer would still have to know which of its shares are roots in order to refuse them.

## Proposals without ten million activations

Banks, monitors and `custody governance` replay proposals, and a proposal can name one derived key. Three options were considered.

1. Readers fetch the activation of each named key. That costs them requests for each key, and makes a pure function depend on the network.
2. A proposal may name any ID of a namespace. Readers need nothing, but an emergency freeze with a typing error would succeed and freeze nothing.
3. **The ledger accepts any ID, and the replicas first reject those that do not exist.** A rejected proposal is not logged, so readers need no activation. The full audit repeats the check.

A namespace, and each key that a proposal names, gets an ordinal like an independent key. So freezes, limits, revisions, snapshots and listings needed no second mechanism. A key's bit in a grant inverts that of its namespace.
Copying the namespace's bit instead would have changed every submitter whenever a proposal names a new key. The price is that each proposal copies these statuses, so their number is bounded by a million.

## Ways for three approvals to widen

- **A default for each currency.** If a key's limit replaced only its own currency, this would widen: in a namespace without limits, a key gets a limit in EUR, and so refuses USD. A first default in USD narrows the namespace, and lets that key pay USD again.
  So a key's limits replace the default in all currencies.
- **A fresh total.** If the spending belonged to the limit, a slightly narrower own limit would start from zero. It belongs to the key, and `remove-limits` does not clear that of a derived key.
- **A stale proposal.** An own limit that five operators approved under a generous default must not survive an emergency cut of that default. Its precondition covers the namespace's revision too.
- **A first own limit that widens one currency** ends the default in the others. It therefore counts as a restriction for later preconditions, although a pure widening does not.

Narrowing a default does not reach a key with its own limits. `inspect` says so, and a freeze of the namespace reaches every key.

## What was left out

- `--max-keys` cannot be changed. A full namespace needs a second prefix.
- An audit from a checkpoint lists no derived keys, which would take 10,000 pages from each of three parties. It learns a key at its first later use, and so checks less about the keys before the checkpoint.

## Measurements

| With 2,000 independent keys and | 1 derived key | 1,000,000 derived keys |
|---|---|---|
| from the submission of a refresh to its epoch, in s | 6.5, 7.3, 7.9 | 6.9, 7.4, 7.6 |
| from the start of a needed signer to a receipt, in ms | 186, 219, 216 | 203, 211, 198 |

The runs alternated: `CUSTODY_FULL_TESTS=1 go test ./test/membership -run NewSignersSign -v -keys 2000 -derived-keys N`.

The highest rate was measured at `cb08a87` on one cluster with both kinds of key, which shared its three cores with the load. The runs alternated:
`custody bench --rate 20000 --batch 250 --duration 8s --payouts`, with `--keys 2000` or `--derived-keys 1000000`. The traffic is Zipf-distributed, so each run used only a part of the million keys.

| | 2,000 independent keys | 1,000,000 derived keys |
|---|---|---|
| payouts/s | 16,289; 15,614; 15,054; 15,613; 15,660 | 13,790; 13,810; 14,531; 14,150; 17,223 |
| the seven signers' µs a signature | 54, 56, 58, 56, 50 | 62, 61, 53, 61, 51 |

The median rate is 9% lower, and that of the worst pair 15%. The same comparison on 32 cores with AVX2, at `32c8ffe`, settled nothing, because that host was short of CPU time: three runs gave 25,000, 30,000 and 50,000
payouts/s with independent keys, and 33,000, 41,000 and 48,000 with derived ones. There, a million keys added 6 to 8 s to the start of `custody dev`. On three cores, `custody keys create` took 31 s for them.

One audit of a million derived keys and 240,000 requests took 6.5 s and 304 MiB, and resuming it took 1.1 s. `custody governance list` took 0.05 s.
