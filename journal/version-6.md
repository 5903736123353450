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
