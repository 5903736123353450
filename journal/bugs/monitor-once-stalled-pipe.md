# `monitor --once` waited for ever on a stalled pipe

Status: fixed. Rank 2.

**Found by** a model that tested the monitor's fixes.

**How it showed.** With `--expected-ids` as a pipe whose writer stalled, the command never exited, so a scheduled job raised no alarm.

**Cause.** [The earlier fix](monitor-once-blocked-pipe.md) ended the wait only for a fork, because a short timeout never read a slow pipe.

**Fix.** The wait ends with `unverified` after 5 minutes without a new line, or after `--grace` plus `--max-lag` if that is longer. A limit on the whole read would never finish a large file.

**Cost.** A writer that is silent for longer needs a larger `--max-lag`.

**Test.** `TestSinglePassEndsOnlyReadWithoutProgress`, which fails without the fix.
