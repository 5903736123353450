# Key generation

## Problem

Key generation runs through the log, whose state machine also orders payouts. One party spends about 0.5 ms of curve
arithmetic on each key, so checking a ceremony of 1,000 keys in the state machine would stop payouts for a large part
of a second. Yet the parties must agree on which dealings count. The options below were compared by argument; only the
chosen ones were built.

## Who judges an answer

- *The replicas.* Simple, but a false accuser could put curve arithmetic on the payout path at will.
- *Each signer acknowledges the dealer set that it prefers.* Honest signers at different log positions disagree, and a
  cheater is never named.
- **Chosen: the replicas propose, the signers object.** One message, the complaint, covers a bad share, a bad proof and a
  bad answer. Three complaints include an honest one, so they exclude the dealer with no arithmetic. Acknowledgements carry
  the resulting keys, and the replicas compare digests. `Apply` took at most 0.9 ms, and 48 ms in all for 100,000 keys.

The first sketch kept acknowledgements across a complaint. Then five early acknowledgements, a complaint, an invalid
answer and a delayed sixth would activate a key that includes the cheater and leaves its victim without a share. So a
complaint cancels the round. A ceremony has at most 22 rounds.

## How many shares can be revealed

An honest party accuses only a cheater, so an honest dealer reveals only shares that the adversary already has. That
argument fails if an honest signer can be led to complain. There were two ways:

- Its replica alters an attachment. The signer checks the dealer's signature and the digest first, and reports an error.
- It is configured with the wrong decryption key, and accuses everyone. Two such parties and two colluders make four
  shares. The signer now compares its keys with the genesis and sends nothing on a mismatch.

A dealer also verifies the accuser's signature itself, and stops answering at three accusers even if its replica hides
the exclusion.

## Answering after a restart

Signers store nothing, and a party runs several. Deriving the polynomials from the identity secret would work, but two
clusters set up from the same secrets could then repeat them. The dealer instead encrypts a fresh seed to itself inside the
dealing, at 80 bytes. The cost: each signer of a party creates its own dealing, and all but the first are wasted.

For the same reason, messages are bound to a hash of the start entry, with its timestamp, and not only to the ceremony ID.

## Waiting for all seven

Selecting the first five dealings needs no timeout at all. But whether a cheater is named would then depend on arrival
order, and a healthy cluster's keys would omit two parties' randomness. The ceremony waits up to 5 s. With a party down,
100,000 keys thus wait 25 × 5 s in all, since four ceremonies run at once.

## Figures

Seven signers on one core each, in memory, on a shared machine with a load average above 20: 2,000 keys in 1.18, 1.20 and
1.20 s; 100,000 keys in 54 s (one run). Dealings use affine points, 576 bytes a key, since every party decodes all seven.
Summed commitments are compressed, since replicas keep them in memory and in snapshots.

Signers verify lazily, when asked for their pending messages, so a restart skips all verification of finished ceremonies:
rebuilding 2,000 shares took 86 and 94 ms.

## Does the simulation find bugs?

Seeds 1 to 2,000 pass. Planted bugs, by how many of the 24 default seeds fail:

| Bug | Failing seeds |
|---|---|
| a complaint does not cancel the round | 7 |
| other parties' revealed shares are not checked | 2 |
| dealings are decrypted but not verified | 1 |
| one acknowledgement too few activates | 0 at first, then 24 |

The last was missed because the auditor shares the registry's constant, and late holders hid the effect. The simulation
now checks the literal numbers. A run of 2,000 seeds on an overloaded machine was stopped after 15 minutes with no result,
which left a hang possible. The rerun at 633c334 passed all 2,000 in 326 s on four cores, under `nice`. The median seed
took 0.65 s and the slowest 1.59 s, so none of them hangs. They need 20 minutes of CPU time, which explains the first run.

```sh
CUSTODY_DKG_SIMULATION_COUNT=2000 go test ./internal/dkg -run 'TestSimulation$' -parallel 4 -timeout 60m
```

## Measured cost

[Performance](../docs/performance.md) has the time that a cluster takes to generate keys. These figures are of the package
alone, on a shared 32-core AMD EPYC machine, with one core a party and no network, disk or consensus:

| Operation | Result |
|---|---|
| longest `Registry.Apply` | 0.9 ms |
| logged entries and attachments | 4.2 kB a key |
| rebuild 2,000 shares at start | 0.09 s |

```sh
go test ./internal/crypto/dkg -run '^$' -bench . -benchtime 1x
```
