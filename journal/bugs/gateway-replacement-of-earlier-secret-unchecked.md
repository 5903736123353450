# A replacement went unchecked although its call had the archived first payout

Status: fixed. Rank 2.

**Found by** a model that read the gateway's rounds. Another model reproduced it in a test of the package.

**How it showed.** The first payout was archived, and logged under an earlier blinding secret. A call with both payouts returned the first one's receipt, but the replacement's receipt lacked `replaced`. A replacement for another bank was signed, and used up its ID.

**Cause.** The first payout got a conflict under the current secret. The search for its secret ran beside the later rounds, in which the replacement saw only a lookup that answered `archived`.

**Fix.** Such a replacement waits for that search, after the call's other payouts are sent, and is then checked again.

A first payout that is in flight in another call [was already handled](gateway-replacement-unchecked-in-flight.md). One that is archived and absent from the call cannot be compared, since the log has only its commitment.
That replacement is still signed, as `de5420b3` documents. No bank pays it without `replaced`, against which the bank makes the same checks.

**Cost.** Only such a call takes a further round.

**Test.** `TestReplacementIsCheckedAgainstAnArchivedPayoutOfAnEarlierSecret`.
