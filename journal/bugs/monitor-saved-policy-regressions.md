# Saving the first policy bound an empty state to it, and earlier state still listed no epoch

Status: fixed. Rank 2.

**Found by** a model that tested [the fix](monitor-updated-policy-hides-membership.md) on real processes.

**How it showed.** After one failed run with another log's policy, the right policy was refused for that state directory. State of 97c0637 printed no line for the epoch of an updated policy.

**Cause.** The policy was saved even without a checkpoint, and nothing was compared if none was saved.

**Fix.** In epoch 0 it is saved only with a checkpoint. A saved checkpoint from before the configured epoch gives a line that says that the earlier keys are unknown.

**Cost.** None.

**Test.** `TestRunWithoutACheckpointBindsTheStateToNoLog` and `TestStateWithoutAPolicyListsTheEpochOfAnUpdatedPolicy` in `internal/verify/monitor` failed without the fix.
