# The upgrade stalled during an unfinished rotation

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools.

**How it showed.** After the epoch switch of a rotation of two replica secrets, and before those two had installed them, the upgraded cluster did not sign (3 of 3 runs of 40 s). It signed once the rotation was finished.

**Cause.** Only five replicas were members, and each needs five others once after the upgrade.

**Fix.** Step 2 of the upgrade finishes or cancels such a change first. The rule itself protects against [restored disks](operator-known-a4.md), and stays.

**Cost.** None.

**Test.** `TestUpgradeProcedureDuringRotationResumesSigning` in `test/membership`. It takes that step only if the changelog has it, and otherwise fails with the stall. It runs one version:
copied vote logs replace those of the earlier one, which a replica treats alike.
