# A submitter's prefix did not restrict `replaces`

Status: fixed. Rank 1.

**Found by** a model that tested the rules.

**How it showed.** A submitter with the prefix `b-` signed EUR 0.01 with `replaces: "a-1"`. The bank paid that, and rejected the other submitter's EUR 25,000 as a payout of the same family.

**Cause.** The parties compared the prefix only with `request_id`, and the first payout only by its key.

**Fix.** From block version 6, a submitter with a prefix replaces only IDs with that prefix, its own payouts and those of its predecessors. The state records the predecessor when a proposal revokes one submitter and adds another, which adds a byte and an ID for each submitter to a snapshot. An earlier replacement recorded none, so a revoked submitter with the same prefix counts too. A retry of a logged replacement keeps its receipt. A bank's ledger applies the same rule under any version, with the submitters' present prefixes. That costs a run with another submitter's replacement one request to each party.

**Test.** `TestPrefixRestrictsReplacements`, and `TestReplacementOutsideItsSubmittersPrefixIsRejected` in bank.
