# `audit --state` forgot the epochs that it had followed

Status: fixed. Rank 2.

**Found by** a model that tested the bank, the monitor and the audit.

**How it showed.** An auditor kept its first policy while six parties got new URLs over three epochs. With the seventh down, the audit failed. When the seventh served an old checkpoint and 404 for `/epochs/`,
the audit exited with 0 at size 156, while the log had 161 entries.

**Cause.** Each run derived its policy through the URLs of the policy file alone, although the saved entries name the later parties.

A second mistake showed in a unit test. The audit saved its state before it verified the checkpoint with the keys of an epoch that it had found in the log. After that check failed, the next run trusted the saved checkpoint and passed at its size.

**Fix.** If the saved entries have a later epoch than the policy, the audit also requests the proofs from that epoch's parties, and reads no checkpoint until its policy has reached that epoch.
It verifies the checkpoint at each epoch entry, before it saves that entry. A run that is interrupted before the entry still saves the checkpoint, but the next run verifies it there.

**Cost.** One more verification of a checkpoint for each epoch. The state's format is unchanged.

**Test.** `TestResumedAuditQueriesPartiesOfSavedEpoch` and `TestCheckpointOfUnprovenEpochIsNotSaved` failed before the fix.
