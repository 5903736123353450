# `monitor --once` never ended beside a stalled pipe

Status: fixed. Rank 2.

**Found by** a model that tested the monitor's fixes.

**How it showed.** With `--expected-ids` as a pipe whose writer stalled, the command printed nothing for 30 s, not even the fork that it held.

**Cause.** The timeout of a read was checked only in the report, and the single pass waited for the read before it made one.

**Fix.** Every wait for the files ends after `--grace` plus `--max-lag` if one is a pipe. A limit for regular files was rejected: a large file of receipts would then never be read in a single pass.
So a hung network file system still blocks `--once`.

**Cost.** A pipe that takes longer needs a higher `--max-lag`.

**Test.** `TestSinglePassEndsBesideBlockedPipe`, which failed before the fix.
