# A monitor listed no change of membership that its updated policy already had

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures on real processes.

**How it showed.** The members changed between two runs with `--once`, and `setup update` rewrote the policy, as the runbook says. The next run printed no `membership` line. In a longer test 13 epochs were omitted, among them departures.

**Cause.** The monitor listed only the epochs above that of its configured policy, and saved no policy in epoch 0.

**Fix.** It saves its policy with every checkpoint. If the configured one is later, the start prints their difference. A line for each epoch would need the proofs to be followed from the saved policy, whose keys may be retired.

**Cost.** Several epochs get one line. Earlier state without a policy gives a line without names.

**Test.** `TestEpochOfAnUpdatedPolicyIsListedOnce` in `internal/verify/monitor` failed without the fix.
