# Hundreds of concurrent lookups of lost messages get `unavailable` instead of `archived`

Status: open. Rank 2.

**Found by** a model that deleted a segment from all seven archives, and then tested `/v1/lookups` on real processes.

**How it showed.** Alone, each ID got `archived` in 0.05 s, and a call with 100 of them in 1 s. Three attempts with 500 got 499, 500 and 486 `unavailable` after 9 s. Concurrent single lookups do the same.
With 3,000 such IDs first, the unused IDs behind them got `unavailable` too, and another caller's lookup got `overloaded` after 7 s. `custody sign --request-approval` failed for 3,003 such rows.

**Cause.** A party rules out about 100 lost messages a second, and a job waits for 1 s. The job's result has one flag for all of its pending messages, so the SDK asks for all of them again.
The store keeps a [fetched message](archive-lookups-discard-their-reads.md) for a later job, but no failure. So each round repeats the same reads.

**Options.** None was built.

| Option | Why not |
|---|---|
| A pending flag for each message | It changes the wire protocol. |
| The store keeps conclusive failures for 10 s. | A lookup could get `archived` after the message has been restored. That answer is final, while `unavailable` is safe. |
| The SDK halves the lookups that stay pending. | It multiplies the jobs beside a slow archive, which was not measured. |

**Test.** `TestRepeatedFetchRulesOutManyLostMessages` is an expected failure.
