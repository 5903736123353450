# `keys list` and `governance list` passed on a checkpoint of any age

Status: fixed. Rank 2.

**Found by** a model that read the commands' code.

**How it showed.** In a test of the commands, every URL served a checkpoint that was an hour old. Both exited with 0, although a later key, grant or void would have been missing.

**Cause.** The [check of the age](audit-accepts-old-checkpoint.md) was added only to `audit` and `reconcile`.

**Fix.** Both print their list, which operators need in an outage too, and then exit with 1 if the checkpoint is old. The previews of a proposal or a payout file are unchanged, because the cluster decides those again.

**Cost.** Both exit with 1 after 2 minutes without a quorum.

**Test.** `TestListsFailUnderAnOldCheckpoint` in `cmd/custody` failed before the fix.
