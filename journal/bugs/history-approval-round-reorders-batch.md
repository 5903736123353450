# A gateway with an approval service reorders requests with one ID

Status: fixed. Rank 1.

**Found by** a model that checked a record of clients' calls against the promises.

**How it showed.** A batch had two payouts with one ID, for 500.00 and 5.00. Only the first needed the approval service, because the daily total was nearly spent. The second took the ID in 5 of 5 batches, and the approved first one got `request_id_conflict`.

**Cause.** The gateway sent the whole batch, and then repeated the payouts that got `approval_required`. By then the later payout was logged.

**Fix.** A request waits for the final result of each earlier request with its canonical ID that a service could approve. If that result is retryable, the later request gets `unavailable` and is not sent, because it would overtake the retry.
Asking the service in advance, as the finder suggested, would not have covered a service that is down. The cost is one further round for each repeated ID, until the log has that ID. A batch without a repeated ID takes no further round.

**Test.** `TestApprovalRoundKeepsRequestsWithOneIDInOrder` in `internal/gateway`. The script now shows 0 of 5.
