# `replace-submitter` failed for a submitter with many singly named keys

Status: fixed. Rank 2.

**Found by** a model that followed up earlier reports.

**How it showed.** With 50,000 withdrawn keys, the proposal exceeded 2 MiB, after the old submitter had been revoked.

**Cause.** The proposal listed every grant and withdrawal.

**Fix.** If the list does not fit, the proposal has the operation `copy-grants` of block version 6, with which the parties copy the grants. It is valid only in the proposal that revokes the old submitter and adds the new one. A list that fits is still written out, so that the approvers see it. Under version 5, the command names the activation as the remedy.

**Test.** `TestSubmitterWithManyWithdrawnKeysIsReplaced`.
