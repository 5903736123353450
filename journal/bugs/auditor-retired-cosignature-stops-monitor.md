# A departing party stopped every running monitor for good

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** After its replacement, a party served a genuine checkpoint with four current cosignatures and one of its retired key. The monitor accepted it under the old policy, followed the
epoch, and then called its own state damaged at every start.

**Cause.** The saved note was verified under the latest policy. The audit's state had the same mistake, and a successor could have caused it with an invalid line under its future key.

**Fix.** A saved checkpoint needs only the log key's signature, which no epoch changes and which five parties make only for a cosigned tree. It stays the anchor of the consistency proofs, and the
next valid note of that size or a larger one replaces it.

**Options.** Saving the note's epoch would not have helped the states that the release has already written.

**Cost.** None.

**Test.** `TestCheckpointWhoseQuorumHadRetiredKeyRemainsAccepted` in cmd/custody, and `TestResumesFromCheckpointWhoseQuorumHadRetiredKey` in internal/verify/audit.
