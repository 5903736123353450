# A submitter's small jobs could starve its job that waited for memory

Status: fixed. Rank 2.

**Found by** a model that read `internal/platform/quota`.

**How it showed.** In a unit test, a stream of small reservations took every byte that was released, and the account's waiter never got its room. We did not see it on real processes.

**Cause.** `ReserveBytes` ignored the waiters.

**Fix.** New reservations overtake an account's oldest waiter with at most its size in all. Strict order would have refused each job that cannot wait, such as that of a lookup, whenever another one waits.

**Cost.** Beyond that allowance, a small job waits behind the large one, or is refused if it cannot wait.

**Test.** `TestStreamOfSmallReservationsDoesNotStarveAWaiter` fails without the fix.
