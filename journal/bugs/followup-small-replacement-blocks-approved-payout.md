# A replacement without approval blocked an approved payout

Status: fixed. Rank 2.

**Found by** a model that followed up earlier reports.

**How it showed.** With the gateway's token, a replacement for EUR 0.01 needed no approval. The bank paid it, and rejected the approved EUR 25,000.

**Cause.** Limits and approvals considered only the replacement's own amount.

**Fix.** From block version 6, a replacement needs the approval of each owner that has approvers: the key, the sender, and the submitter of the first payout. It is still charged by its own amount.

That includes the replacement of a small payout, which is the cost. An exact rule needs to know whether the first payout was approved. Its entry does not say so, its message may be archived, and a set of such entries would grow without bound. A flag in the stored chunk would lack all earlier payouts, and would still let a thief block the large, approved replacement of a small first payout.

Under version 5 the block remains possible, and [Upgrading](../../docs/upgrading.md#3-activate-the-new-rules) says so. A bank cannot refuse such a replacement, because no entry records an approval.
A gateway could, by fetching the approvers for each replacement and verifying the approvals itself. That was not built: it would not stop a thief of the submitter key, and would repeat the parties' rule for the time until the activation.

**Test.** `TestReplacementNeedsTheApprovalsOfItsKey` and `TestReplacementNeedsTheApprovalsOfTheFirstSubmitter`.
