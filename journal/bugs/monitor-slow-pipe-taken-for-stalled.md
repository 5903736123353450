# `monitor --once` abandoned a pipe that was still yielding lines

Status: fixed. Rank 2.

**Found by** a model that tested the monitor.

**How it showed.** A pipe for `--expected` or `--receipts` yielded a line every 5 s. After 5 minutes the monitor exited with `unverified`, and had listed no entry.

**Cause.** Progress was recorded for each parsed line. The payout file is parsed whole before its first row is returned, and receipts in batches of 256 KiB.

**Fix.** Progress is recorded for each read from the file.

**Cost.** None.

**Test.** `TestSinglePassEndsOnlyReadWithoutProgress` in internal/verify/monitor now uses a real pipe for each of the three options, instead of a function that returned rows.
