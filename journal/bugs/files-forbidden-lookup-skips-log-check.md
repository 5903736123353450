# Rows were signed beside another log's receipts

Status: fixed. Rank 2.

Found by a model that tested payout files on real processes. With a test cluster's receipts in `--out`, and a first ID whose lookup was forbidden in
production, two test rows were signed in production.

**Cause.** The check of the log trusted the policy in that case, but never compared the receipts with it.

**Fix.** If the lookup is forbidden or archived, the first old receipt must verify under `--policy`, and must have the origin of the gateway's policy.
If the lookup succeeds, the public keys must agree too, since two logs can have one origin.

**Cost.** In that rare case, a damaged first line must be deleted by hand.

**Test.** `TestOtherLogIsDetectedWithoutALookup`.
