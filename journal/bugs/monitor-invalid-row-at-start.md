# One invalid row at the start disabled all comparisons

Status: fixed. Rank 2.

**Found by** a model that tested the monitor on real processes.

**How it showed.** With one row that lacked an amount, `monitor --once` raised only `unverified`, before and after a thief's payout.

**Cause.** The [use of valid lines](monitor-invalid-row-own-payout-unknown.md) began only after one read without an error in the same process.

**Fix.** Comparisons begin once each file has yielded a valid line. A state of version 1 still waits for the whole files, because its conversion runs only once.

**Cost.** The payout of an invalid row is reported as unknown until the row is corrected.

**Test.** `TestInvalidLineAtTheStartHidesNoTheft` in `internal/verify/monitor` fails without the fix.
