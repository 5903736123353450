# `monitor --once` withheld a fork beside a stalled pipe

Status: fixed. Rank 2.

**Found by** a model that tested the monitor's fixes.

**How it showed.** With `--expected-ids` as a pipe whose writer stalled, the command printed nothing for 30 s, not even the fork that it held.

**Cause.** The timeout of a read was checked only in the report, and the single pass waited for the read before it made one.

**Wrong first fix.** It ended every wait for a pipe after `--grace` plus `--max-lag`. The script of [the busy key](auditor-once-lists-nothing-for-busy-key.md) then failed: a slow pipe cannot be told from a stalled one, and was never read.

**Fix.** The wait ends at that timeout only if the pass has a fork to report. Without one, [a longer timeout](monitor-once-stalled-pipe.md) applies.

**Cost.** None.

**Test.** `TestSinglePassReportsForkBesideBlockedPipe` fails without the fix, and `TestSinglePassWaitsForSlowPipe` with the first one.
