# A payout was refused although an earlier one of its batch had logged it

Status: fixed. Rank 2.

**Found by** a model that compared batches with single calls.

**How it showed.** A batch had a payout with `accept_values`, and later the same payout without it. The results were a receipt and `invalid_request`, which claims that the ID is unused. It showed on `/v1/sign-batch`, and for a replacement on `/v1/payouts`.
If replacements named each other in a cycle, a valid replacement was also told that its first payout is not logged, although an earlier element logged it.

**Cause.** The gateway looked up an ID before it had sent the earlier payouts that could log it. In a cycle it checked all waiting payouts at once.

**Fix.** The message routes [take the same rounds](gateway-suspect-id-exceeds-answer-time.md) as `/v1/payouts`. A refusal is withdrawn while an earlier payout with its ID has no result, and the check is repeated after that result.
In a cycle, a replacement waits for the payouts before it. We did not make every check wait for the earlier payouts with its ID, because a repeated replacement would then take three rounds.

**Cost.** A call takes a further round if a refusal is withdrawn and that payout is then sent.

**Test.** `TestObjectionDoesNotRefuseAPayoutThatItsBatchHasLogged`, `TestBatchGivesTheResultsOfSingleCalls` and a case of `TestReplacementIsCheckedOnlyAgainstALoggedPayout` in `internal/gateway`.
