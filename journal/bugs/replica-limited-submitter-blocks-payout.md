# A submitter with a small limit blocked a large payout

Status: fixed. Rank 2.

**Found by** a model that tested the rules of block version 6 before their release.

**How it showed.** A submitter with a limit of EUR 10 signed EUR 0.01 with `replaces` naming another submitter's EUR 25,000. The bank paid the replacement, and rejected the large payout.

**Cause.** The parties checked the sender's prefix and the approvers, but compared the sender's limits only with the replacement's own amount.

**Fix.** The first payout's amount is in its message, which may be archived, so the rule compares the two submitters' limits. A submitter with limits replaces another's payout only if it may sign every single payout that the other may, if it succeeds the other, or with the approval of either one's approvers. Two gateways with equal limits can thus still replace each other's payouts.

The cost is that the narrower submitter cannot replace the other's small payouts either. The rule uses the present limits, so a payout that was signed before its submitter's limit was lowered can be replaced by any submitter that has the lower limit. A bank's ledger does not apply this rule under version 5.

**Test.** `TestLimitsRestrictReplacements` and `TestApproversPermitReplacementOfWiderSubmitter`.
