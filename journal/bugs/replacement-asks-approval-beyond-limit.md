# A replacement beyond every limit got `approval_required`

Status: fixed. Rank 2.

**Found by** a model whose checker compared a recorded history with the documented verdicts.

**How it showed.** Under version 6, a submitter replaced the payout of another submitter that had approvers, with an amount above the limit of the key. It got `approval_required`, although no approval could permit that payout. No money moved.

**Cause.** The check of the first submitter's approvals returned its refusal before the amount was judged.

**Fix.** That refusal now goes to `ChargeAmount`, which returns the worst of all verdicts. Version 6 is not released, and a refusal is in no snapshot.

**Test.** `TestReplacementThatNoApprovalPermitsExceedsTheLimit` in `internal/replica/state` fails without the fix.
