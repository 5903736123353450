# `setup update` called another cluster's policy up to date

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** With `--genesis` and `--policy` of different clusters it exited with 0, although no party of the policy was asked.

**Cause.** Only the proof of a later epoch was checked against the policy.

**Fix.** The command compares the origin, the epoch and the cosigning keys first.

**Cost.** None.

**Test.** `TestUpdateRejectsPolicyOfAnotherCluster` in `test/membership`.
