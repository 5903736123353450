# A change of membership was never listed if its line could not be written

Status: fixed. Rank 2.

**Found by** a model that tested the monitor.

**How it showed.** The first run after a key rotation had a full disk for its output, and exited with 1. The next run listed the entries, but not the new epoch.

**Cause.** The monitor switched to the new policy, and saved it, even if printing the change had failed.

**Fix.** It switches only after the line is written.

**Cost.** None.

**Test.** `TestEpochIsListedAgainAfterItsOutputFailed` in internal/verify/monitor failed before the fix.
