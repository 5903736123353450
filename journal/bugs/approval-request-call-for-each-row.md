# `--request-approval` made one HTTP call for each row

Status: fixed. Rank 2.

**Found by** the model that [added the lookups](approval-request-skips-row-checks.md), which recorded it as a cost.

**How it showed.** A request for 20,000 rows took 3 to 6 s, and 0.2 to 0.4 s with `de5420b3`, which checks no row against the log.

**Cause.** The calls took most of the CPU time of the command and the gateway. With 512 at a time, they also reached the parties in many small envelopes.

**Fix.** The route `POST /v1/lookups` answers many IDs, each as its own lookup would be. The command asks it for 10,000 rows at a time, and makes a single lookup for each row that has no final answer. That also covers an older gateway.
With 1,000 rows a call, a prototype took 1.1, 2.8 and 3.3 s, against 0.9, 1.9 and 1.9 s with 10,000.

The table has three alternating runs, in seconds, on three CPUs that also ran the cluster. The host's load average was about 150. All three programs wrote the same request.

| 20,000 new rows | Duration | CPU time of the command | Of the gateway | Of the parties |
|---|---|---|---|---|
| `de5420b3` | 0.40, 0.30, 0.31 | 0.4 | 0 | 0 |
| before | 4.98, 4.33, 4.42 | 2.2 | 1.9 | 4.1 to 4.4 |
| after | 1.11, 1.17, 1.03 | 0.6 | 0.3 to 0.4 | 1.0 to 1.2 |

Rows that are all logged took 1.9 to 2.3 s instead of 4.2 to 4.7 s. Beside a request for 100,000 rows, another caller's slowest call took 0.17 to 0.39 s, and 0.16 to 0.48 s before.

**Cost.** One further route. The rest of the time is the parties' ordering of the lookups, which is the check itself.

**Test.** `TestApprovalRequestLooksUpItsRowsInBatches` fails without the fix. `TestApprovalRequestRefusesWhatSigningRefuses` runs with and without the route.
