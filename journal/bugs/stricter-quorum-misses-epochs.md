# With a stricter quorum, the monitor silently stayed in an ended epoch

Status: fixed. Rank 2.

**Found by** a model that tested the monitor's fixes.

**How it showed.** With `group custody 6`, the monitor exited with 0 after a refresh and a rotation, listed neither, and trusted the retired key. `setup update --policy` said that no party had answered.

**Cause.** An epoch's proof usually has five cosignatures, which that policy rejects. The monitor dropped every error of following the epochs but a conflict.

**Fix.** If three parties serve a proof that the policy rejects, or nobody proves who has moved, the result is `ErrUnusableEpoch`. The monitor raises `unverified`, and the message gives the remedy.
Following by itself is not possible in general: two parties may never cosign in the ended epoch, and accepting five would override the user's quorum.

**Cost.** A reader with such a policy must update it by hand after each change of membership.

**Test.** `TestEpochProofWithoutConfiguredQuorumRaisesAlert`, which failed before the fix. It also shows that two liars cannot raise the alert.
