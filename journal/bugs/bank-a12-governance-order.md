# An earlier proposal undid a later limit or freeze

Status: fixed. Rank 1.

**Found by** a model that reviewed the payment rules, and shown on real processes by one that tested the bank.

**How it showed.** A USD limit that had been approved for an unlimited key reopened it after an emergency EUR limit of 0, with correct clocks. An unfreeze that was
written on clocks 4 s fast lifted a later freeze.

**Cause.** Staleness compared a block time with the proposer's clock, and an unlisted currency counted as restricted since time 0.

| Option | Why not, or why |
|---|---|
| Put a tree size and root into the proposal, and compare indexes. | The ledger would need an index for every restriction, and the root check needs the tree, which the readers that replay only proposals lack. |
| Set `created_ms` to a time from the log. | Consecutive blocks can have the same time, and no replica could tell a forged future value. |
| **State a digest of the restrictions that the proposal lifts.** | A compare-and-swap. It needs no tree, a future value cannot be guessed, and changes of other owners do not enter it. |

**Fix.** From block version 4, a proposal that needs five approvals takes effect only if its precondition equals the digest of the revisions that it depends on. A revision is the
block time of a restriction, made strictly increasing. Limits have one revision for all currencies of an owner, which a pure widening leaves alone, so two circulating
widenings in different currencies both apply. A proposal without a precondition stands for "never restricted", so a set-up and every restriction can still be written offline.
Changes of members had the same comparison of clocks, and got the same rule. The time checks remain.

**Cost.** Block version 4, and 8 bytes of state for each key and submitter. `propose` needs the public log for a proposal that lifts a restriction, and such a proposal
that an earlier version wrote is rejected after the upgrade.

**Test.** `TestProposalUndoesNoLaterRestriction` in `internal/governance`: 20 cases in which all blocks have one time and the proposer's clock is fast, across snapshots and the
start of the rules. `TestOnlyRestrictionsCanBeWrittenOffline` and `TestPreconditionIsNotRequiredBeforeVersion4` cover the rest. The tests that built such proposals
themselves now add the precondition.
