# No retry of a large batch of replacements made progress

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** One call replaced 15,000 payouts that were three days old, with one party down and an RTT of 30 ms. Each of four attempts ended after 9.3 s with `unavailable`, and sent nothing.

**Cause.** The gateway waited for all lookups of a round while any of them made progress. Those took longer than the call, so the checked payouts were never sent, and the retry repeated the same lookups.

**Fix.** Once a round's lookups delay another payout, they get half of the call's remaining time. The checked payouts are then sent, and the others get `unavailable`.
The rule also covers the lookups for objections and conflicts. A batch whose lookups take between 4.5 and 9 s now needs a second attempt.
The first case then had 2,200 to 3,500 receipts in each of four attempts.

**Test.** `TestEachRetryOfSlowLookupsMakesProgress`.
