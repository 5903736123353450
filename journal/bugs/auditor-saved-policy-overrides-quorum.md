# After a change of membership the monitor ignored edits of its policy

Status: fixed. Rank 2.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** An auditor raised the quorum in its policy file to six. The monitor exited with 0 on a checkpoint with five cosignatures.

**Cause.** A saved policy of a later epoch replaced the whole configured one.

**Fix.** The state records the SHA-256 of the policy from which the saved one was derived. If the file differs, the monitor follows the epochs from it again, also through the saved URLs, and
requires the same keys. While that fails it keeps the saved policy and raises `unverified` with the remedy.

**Options.** Always starting from the configured policy would trust retired keys again whenever the parties do not answer. Saving the proofs would not cover the states of the release.

**Cost.** The first start after the upgrade fetches the proofs of all followed epochs once more.

**Test.** `TestEditedPolicyAppliesAfterChangeOfMembership` in cmd/custody.
