# `custody status` allowed planned work during a refresh

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** By reading: it printed `Planned work may start.` although the switch of a pending rotation takes out two parties.

**Cause.** The verdict ignored ceremonies.

**Fix.** It waits while a party reports a refresh.

**Cost.** A stalled refresh must be finished or cancelled before planned work.

**Test.** `TestPlannedWorkWaitsForRefresh` in `internal/operator/clusterstatus`.
