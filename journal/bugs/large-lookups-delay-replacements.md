# Lookups of large messages delayed replacements beyond 2 s

Status: fixed. Rank 2.

**Found by** a model that tested `/v1/lookups` on real processes.

**How it showed.** A gateway signed 20 small replacements a second, at 30 ms and 100 Mbit/s. One call asked for 2,000 messages of 16 KiB, and the replacements' p99 exceeded 2 s.

**Cause.** The lookups that check a payout had their own queue for admission, but shared the SDK's budget for messages with all other lookups. Its semaphores serve the oldest waiter first, and its backlog stopped the admission of both classes.

**Fix.** Plain lookups have their own budget, and their backlog stops only them. A backlog of the cancellations or of the payouts' lookups still stops both classes.

| Three alternating runs, s | Before | After |
|---|---|---|
| p99 of the replacements | 2.32, 2.83, 2.58 | 0.90, 0.85, 0.88 |
| The call of 2,000 lookups | 4.86, 4.88, 4.67 | 6.05, 5.45, 5.63 |

In one run with five calls of 15,000 IDs, the p99 was 2.55 s before and 0.95 s after. Of those lookups, 2,630 and 1,482 were answered, and the others got `overloaded`.

**Cost.** The large call takes about a fifth longer beside replacements. If both budgets are full, 6 MiB of messages are in flight instead of 3 MiB.

**Test.** `TestMessagesOfReadsDelayNoLookupOfAPayout` fails without the fix.
