# The upgrade's step 9 did not end with six replicas

Status: fixed. Rank 2.

**Found by** a model that rehearsed the upgrade from the released version.

**How it showed.** Step 8 permits six replicas, but step 9 kept the gateways stopped until `Planned work may start.` That needs all seven, and no pending refresh. The cluster could sign all the time.

**Cause.** The step waited for completeness, which payouts do not need.

**Fix.** It waits until `custody status` exits with 0.

**Cost.** None.

**Test.** None in the repository, because only the changelog changed. The rehearsal showed that `custody status` exits with 0, with six replicas and during a refresh.
