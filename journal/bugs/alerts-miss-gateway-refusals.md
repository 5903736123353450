# Alerts and planned work missed three conditions

Status: fixed. Rank 2.

**Found by** models that tested the operators' tools.

**How it showed.** By reading, a 429 for the gateway's memory or connections fired no alert, and the latency alert interpolated between buckets of 1.28 and 2.56 s. `custody status` permitted planned work while the cluster could not sign.

**Cause.** The rule read only the counters of the SDK and of shed calls. The signal looked only at the stores.

**Fix.** The rule also reads the gateway's own count, the histogram has a bound at 2 s, and planned work waits for a party that reports a problem of its own.

**Cost.** One more bucket.

**Test.** The case of `CustodyRequestsUnanswered` in `deploy/prometheus/alerts_test.yml`, and `TestPlannedWorkWaitsForOldMessages` in `internal/operator/clusterstatus`.
