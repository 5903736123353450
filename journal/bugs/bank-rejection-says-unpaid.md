# A rejection said that a family was unpaid while the same run paid it

Status: fixed. Rank 2.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** Line 1 was an accepted replacement. Line 2, an older one, was rejected with "no payout of this family is paid". An expired or void member did not name a member of the same batch either.

**Cause.** The new batch was consulted only for a line that had no other reason.

**Fix.** It is consulted for every parsed payout, and its member replaces what the earlier batches say. A later line can still pay the family, so the reason now says only that the payout was logged before the return.

**Cost.** None.

**Test.** `TestRules/RejectionNamesMemberOfSameRun` in bank.
