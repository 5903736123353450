# Model review of derived keys and paged snapshots

A model that wrote none of the code read it, and then used real processes. No person has reviewed either.

## The security argument

The model compared each claim of [the argument](../docs/design/keys.md#security-argument) with the code. It found no gap in the reduction, which takes the unforgeability of FROST3 as given. It did not check the vector arithmetic.

| Claim | Code | Result |
|---|---|---|
| The tweak's input is unambiguous, and has the root. | `derive.computeTweaks` | Holds. Only the ID varies in length, and has at most 64 bytes after its length byte. |
| The binding factor and the challenge cover the derived key. | `frost.PrepareShares`, `gate.authorizePayout` | Holds. Both hash the job's key, which must equal the entry's. |
| A signer signs only for a logged ID and its derived key. | `gate.keySelection` | Holds. One wrong key refuses the whole job. The cache compares all 32 bytes of the tweak. |
| The root signs nothing. | `share.Store` | Holds. An entry that has the root's public key and an ID outside the namespace finds no secret. |
| A signer learns roots only from the log. | `Ceremony.getRootPrefix` | Holds. The release's signer logged that the start entry has version 2, and stored no share. |
| A client takes a root from three parties. | `sdk.rootCache` | Holds. The answers must agree in prefix, key, commitments and holders, and each party's are bounded by themselves. |
| The audit checks each derivation. | `audit.derivationQueue`, `Checker.checkCreation` | Holds, and it checks the grant, the freeze and `--max-keys` too. |
| No party computes a derived share. | `ShareInput.computeShare` | **False** since `1f31f5f`. The sum is on an erased stack and is no more secret than the root's share, so the page was corrected. |
| Three operators cannot widen a namespace. | `governance` | Holds. But an [earlier proposal of five lifted a later limit](bugs/namespace-approvers-lift-later-limit.md). |

## What failed

- [Two banks paid one payout](bugs/bank-namespace-inherits-sole-period.md) after one removed a line of its key list.
- `sign --dry-run` named a missing key without its line. It now lists each such row like any other invalid one.
- `inspect` did not say that `--max-keys` costs memory at every replica. The largest value needs about 190 GB. The bound stays, because five operators choose the value and now see its cost.

## What held

Each of these ran once, on clusters that shared three cores.

| Trial | Result |
|---|---|
| The commands of the guide | They work as written. |
| Overlapping prefixes, `create-keys` inside a namespace, a freeze of a mistyped key, and a wider own limit with three approvals | Each was refused. |
| Eight overlapping calls through two gateways, at a `--max-keys` of 1,000 | There were exactly 1,000 keys, and each ID had one entry in all answers. |
| A payout through a second gateway, directly after the creation | It was signed. |
| `keys create` of 20,000 keys while three replicas were down for 25 s | It ended with all keys, each once. |
| A namespace while two signers were down | Its root waited, like any key generation, and the first key signed 0.5 s after one signer's start. |
| One namespace approved just before a refresh, and one during it | Both roots came after the refresh, and five of the new signers signed with them. An earlier namespace created keys throughout. |
| A namespace beside a signer of the release | The other six generated the root, and that signer stored its share after its upgrade. |
| 629,000 payouts on 30,000 keys under a daily limit, across a quarter hour and the faults of the next three rows | No key exceeded its limit, and no refusal was wrong. Two samples of 1,500 remaining amounts were exact. Snapshots of one height were identical whenever they were compared. |
| `store/pages/` deleted, altered or truncated at three stopped parties, and then deleted at five | A payout was signed within 1.2 s of their start. |
| A wipe while 100,000 keys were created, and eight kills of a replica | The party rejoined. |
| A party that missed 1.3 million keys, and returned while more were created | It installed a snapshot of 175 pages, and was then one of the five. |
| `store/pages/` deleted at all seven parties, which still had snapshots from before the activation | They started again, with the same remaining amounts and snapshots. |
| A cluster of the release with spent limits, upgraded in two steps and then activated | The remaining amounts of the two keys that were read, and the submitter's, were exact at each step. All snapshots were identical. |
| 600 keys created and used through the SDK while two parties forged roots and evidence, refused falsely or sent bad shares | The history checker found no violation. This is now `TestDerivedKeysBesideLiars` in `test/faults`. |
| A namespace's monitor, killed 60 times under load | It listed all 418,899 entries. It listed about half of them again, since it saves its position every 10 s. |
| `custody lookup` with three spellings of a UUID, the IDs `..` and `a/b?c#d%20`, and during an outage | The answers were right, and it exited with 1 while only four parties answered. |

## Not tested, or left

- No real party lied to a monitor or to `custody lookup`. The tests of `monitor` do the first with fake parties.
- `custody status` counts a signer of the release as ready and permits planned work, although that signer has no share of a root. It does say that the signer is too old.
- A gateway still fetches up to 2,048 of its granted independent keys and roots at its start. That cost does not grow with the number of keys, the parties serve few such lists at once, and it keeps the first batch fast.
