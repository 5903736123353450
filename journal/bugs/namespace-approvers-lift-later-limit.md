# An earlier proposal of a namespace's approvers lifted a key's later limit

Status: fixed. Rank 2.

**Found by** the model that [reviewed derived keys](../review-derived-keys.md), by reading the preconditions.

**How it showed.** Five operators approved new approvers for `m-*`. Three then cut the limit of `m-1` to zero. The earlier proposal still took effect, and its approvers could approve payouts of `m-1`.
A wider limit of those approvers did the same. For an independent key, both proposals are stale.

**Cause.** A namespace's approvers also lift the own limits of its keys, but the precondition had only the namespace's revision.

**Fix.** The precondition of `set-approvers` and `set-approver-limits` for a namespace also has the revisions of its keys' own limits. A wider default needs none of them, because it does not reach those keys.

**Cost.** Such a proposal must be written again after a restriction of any one merchant's limit. Checking it reads the status of each named key once.

**Test.** The cases "limit of a derived key" of `TestEarlierProposalUndoesNoRestrictionOfApprovers` in `internal/governance`.
