# The rules of block version 6

Block version 5 is released, so its verdicts and snapshots are frozen. Several bugs are wrong verdicts, and share one new version. This list was
written before any rule was built.

| Rule | Bug |
|---|---|
| Every UUID from before version 5 is found under every spelling, for requests, cancellations and lookups. | `leads-old-uuid-signed-twice` |
| A submitter with a prefix replaces only IDs with that prefix, and its own or its predecessor's payouts. | `rules-prefix-ignores-replaces` |
| A replacement of a payout that needed approval needs approval too. | `followup-small-replacement-blocks-approved-payout` |
| A prefix also binds a UUID's canonical form. | `leads-prefix-takes-foreign-uuid` |
| A new public key must be in the prime-order subgroup. | `leads-twin-approver-keys` |
| Removing or replacing an approver cancels every held proposal that names it, even if it was never installed. | `leads-pending-approver-not-removable`, `operator-retired-approver-returns` |
| A new cluster starts with the newest rules. An existing genesis still starts at version 4. | |

A rule against the halt after five wrong clocks is also planned for this version, and is not built yet.

These rules were added while the others were built:

- A submitter with limits replaces no payout of a submitter with wider ones (`replica-limited-submitter-blocks-payout`).
- `copy-grants` lets the parties copy a replaced submitter's grants (`followup-replace-submitter-too-large`).
- An envelope counts as at least one position of the snapshot schedule for each 2 KiB. Before, 512 MiB of large messages could follow the last snapshot, and a wiped party had to replay them.

## Version 5 stays frozen

The tests of the state machine default to the newest version, so none of them compared version 5 with its release. `TestVersion5BlocksHaveTheResultsOfTheRelease` now replays
ten logs for which the source of de5420b3 computed the outcomes, roots and snapshots. The only difference is the cause and text of the refusal of `copy-grants`, which that release cannot parse.

## A new cluster

The set-up ended with an activation, and a cluster whose operators omitted it kept the wrong answers of version 4. These were the options:

- **Refuse to create keys before the activation.** Only the commands could check that, and the step would remain.
- **Collect approvals during the set-up.** An approval covers the cluster ID, so it can be made only after the genesis is confirmed. That is the same step again.
- **Name the version in the genesis.** This was chosen. The cluster ID and the fingerprint cover it, and all seven parties confirm that, which exceeds the five approvals of an activation.

The identity in entry 0 gets version 2 and one more byte. The digest of the keys, which the ceremonies compare, does not change. No earlier program can read such a cluster.
`custody dev` still writes a genesis without a version and activates at each start, so that tests can choose the rules and run a release's programs.
