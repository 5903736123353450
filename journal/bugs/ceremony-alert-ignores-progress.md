# `CustodyCeremonyStalled` fired during a healthy refresh

Status: fixed. Rank 2.

**Found by** a model that read the alert rules.

**How it showed.** A refresh of 100,000 independent keys runs 400 ceremonies in series. With such series, `promtool` fired the alert after 15 minutes.

**Cause.** The rule required only that some ceremony was open.

**Fix.** A replica exports `custody_completed_ceremonies_total`, and the rule applies only while that has not risen for 5 minutes. A ceremony that starts again does not count.
The IDs of the ceremonies would not do, because each restart takes a new one. A stall after earlier progress is now reported after 20 minutes instead of 15. For a replica without the metric, the rule is unchanged.

**Tests.** `TestAlertsFireAtOneMinuteScrapeInterval` has a refresh that progresses for an hour and then stalls. `TestCeremoniesOfRefreshCountAsCompleted` checks the count.
