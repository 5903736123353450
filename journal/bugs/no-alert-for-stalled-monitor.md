# No alert rule noticed a stalled monitor

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools, by reading.

**How it showed.** A monitor whose output blocks keeps the gauges of its last pass. The reference says to alert on `passes_total`, but the shipped rules did not.

**Cause.** The rule was missing.

**Fix.** `CustodyMonitorStalled`, with a section in the runbook.

**Cost.** The rule fires wrongly with an `--interval` above 15 minutes.

**Test.** Its case in `deploy/prometheus/alerts_test.yml`.
