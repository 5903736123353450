# A cancellation that gets "this call sent nothing" is logged

Status: fixed. Rank 2.

**Found by** a model that reviewed the fix on real processes.

**How it showed.** Under version 5 and an overload, `/v1/cancel` of an upper-case UUID answered 429, and the ID was cancelled.

**Cause.** The [fix for old UUIDs](leads-old-uuid-signed-twice.md) added a second round, whose error was returned as that of the whole call.

**Fix.** Every retryable error after the first round becomes `unavailable`.

**Test.** `TestLaterRoundOfACancellationNeverSaysThatNothingWasSent`.
