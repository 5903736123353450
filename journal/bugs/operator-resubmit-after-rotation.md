# Resubmitting an applied proposal failed after a rotation of an operator key

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** After a refresh that replaced operator 3's key, the same `submit` exited with 1 and "approval of party-3 is not valid", where the manual promises the same entry.

**Cause.** The command verified the approvals under the latest epoch before it asked the cluster.

**Fix.** Approvals that are valid in any epoch are sent, and [the replicas answer with the decision](operator-applied-proposal-reported-rejected.md). If three know none, the command says
that this submission had no effect and that it needs approvals of current keys.

**Cost.** None.

**Test.** `TestApprovalsOfARetiredKeyOnlyAskForTheDecision` in `internal/operator/submit`.
