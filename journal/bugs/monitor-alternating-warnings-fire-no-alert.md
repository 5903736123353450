# A monitor's alternating warnings fired no alert

Status: fixed. Rank 2.

**Found by** a model that read the [change that left monitors out of `CustodyProcessNotReady`](operator-misleading-warnings.md).

**How it showed.** In `promtool`, two kinds alternated for 12 minutes, with two samples each. No rule fired. Before that change, `CustodyProcessNotReady` did.

**Cause.** `CustodyLogNotVerified` times each kind separately.

**Fix.** `CustodyMonitorAlertsAlternate` fires after 5 minutes of warnings in which no kind lasts for 3 minutes. Aggregating the existing rule would have removed its label `kind`.

**Cost.** One more rule.

**Test.** `TestAlertsFireAtOneMinuteScrapeInterval`.
