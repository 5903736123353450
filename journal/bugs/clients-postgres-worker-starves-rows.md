# The PostgreSQL worker signs no row while 500 rows get `unavailable`

Status: fixed. Rank 2.

**Found by** a model that stopped an approval service.

**How it showed.** 600 rows needed the service. None of 100 later rows, which needed no approval, had a receipt after 120 s.

**Cause.** Each round selected the same 500 rows, and its transaction waited for the slowest answer.

**Fix.** A transaction waits at most 1 s. It postpones each row without an answer by 10 s, in the new column `next_attempt_at`, and new rows go first. The worker keeps the futures of those rows, and stores a late answer when it comes; otherwise a gateway that always takes 2 s would get no row stored.
The 100 rows now have their receipts after 3 s. The script had to be given request IDs, since the table no longer generates them.

**Test.** `TestPostgresExampleAnswersRowsBehindUnavailableOnes`.

The script that showed the bug relies on the default of `request_id`, which the example no longer has. A copy that supplies the IDs passes.
