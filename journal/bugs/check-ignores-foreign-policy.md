# `setup check` answered for the cluster of the policy, not of the genesis file

Status: fixed. Rank 2.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** With one cluster's genesis file and another's policy, it printed `retired` for a submitter key that the second had revoked and the first still used.

**Cause.** The mismatch was treated like a network error, after which the command asks the policy's log.

**Fix.** The command loads the genesis file first, and ends at any error of that step.

**Cost.** A genesis file that is unreadable, or older than the policy while no replica answers, is now an error too. The command works without `--genesis`.

**Test.** `TestUpdateRejectsPolicyOfAnotherCluster` in `test/membership`.
