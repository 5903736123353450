# One approval of a replaced operator key made `submit` fail beside enough valid ones

Status: fixed. Rank 2.

**Found by** a model, and reproduced on real processes by the one that fixed it.

**How it showed.** Party 3 approved a freeze and then rotated its operator key. With that file and three valid approvals, `submit` exited with 1, and the key was not frozen. `inspect` failed too.
The manual's commands pass every approval file with a pattern, and it says only that such an approval does not count.

**Cause.** The replicas refuse an envelope with any invalid approval. The command sent all files, and required one epoch in which all of them were valid.

**Fix.** In each epoch, `submit` leaves out the approvals that were valid only in an earlier one. It and `inspect` name each such file in a warning, and `inspect --policy` counts under the latest epoch.
The replicas' rule is unchanged, so stored blocks yield the same entries. A file that was never valid for the proposal is still an error.

**Cost.** None.

**Test.** `TestEnvelopeOmitsTheApprovalOfARetiredKey` in `internal/operator/submit`, and `TestApprovalOfARetiredKeyIsIgnored` in `test/membership`.
