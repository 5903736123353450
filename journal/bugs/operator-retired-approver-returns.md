# `setup check` called a secret retired that could still return

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools.

**How it showed.** After `set-approvers` had replaced an approver, the command printed `retired`. A held proposal then installed that approver again.

**Cause.** Only `remove-approver` advanced the revision that makes such a proposal stale.

**Fix.** From block version 6, every operation that drops an approver from any owner advances it, and so does the activation for each key that approves for nobody. A held proposal that names such an approver must be written again.

Under version 5, the parties' list of secrets must stay that of the release. So the command also reads the revisions, and exits with 1 for a former approver that was never removed. One case remains until the activation: a key that was removed, installed again and then replaced.

**Test.** `TestNoHeldProposalInstallsAFormerApprover`.
