# A circulating replacement of a submitter undid later restrictions

Status: fixed. Rank 1.

**Found by** a model that tested the operators' procedures.

**How it showed.** While `replace-submitter` circulated, three operators withdrew a key, lowered a limit and set a prefix. The replacement then took effect, and the new
submitter had none of the three. `inspect --policy` predicted success.

**Cause.** The proposal copies the old submitter's state into plain operations on the new ID, and the staleness checks read the new submitter, which has no history.

**Fix.** The [precondition](bank-a12-governance-order.md) of a proposal that adds a submitter covers the withdrawals, prefix and limits of each submitter that it revokes. The
command builds the copy and the precondition from one reading of the log. An operation that copies the state when it is applied would never be stale, but the approvers
could not see what they approve.

**Cost.** That of the precondition.

**Test.** The seven replacement cases of `TestProposalUndoesNoLaterRestriction` in `internal/governance`, of which three check that a revocation, a void and a freeze do not make it stale.
