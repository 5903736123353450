# Two repairs of the index dropped request IDs

Status: fixed. Rank 1.

**Found by** a model that tested the store.

**How it showed.** After `filter_memory_mib` was lowered and two runs were repaired one after the other, a party signed false absences for 9 to 20 of 200 logged IDs, logged their retries again and stopped as diverged.

**Cause.** A merge decided by size alone whether to split its result into partitions. The selection of merges kept the runs in order, but a repair bypassed it, and so did a setting that changed between the selection and the merge. A newer run then preceded an older one, their merge got too high a lower bound, and its repair read the log only from there.

**Fix.** The order is now a stated invariant: the runs that can have one fingerprint cover ascending and disjoint ranges. Only the oldest unpartitioned run is ever split, and the merge itself decides that. Each change of the runs checks the invariant before it writes the manifest, and a violation stops the store.

An index that an earlier release has disordered is built again at the start. So is one with a gap between its runs whose last 256 entries have a request, which is what the wrong lower bound leaves. That costs a start one read of 256 entries for each gap, of which an index usually has one or none. The format is unchanged.

**Test.** `TestRepairsAndChangedSettingsLoseNoPair` runs seeded sequences of insertions, restarts with other limits, changed filter memory and repairs. Two of its four seeds failed without the fix. `TestOpenDiscardsRunsOutOfOrder` and `TestIndexWithFalseGapIsBuiltAgain` cover the stored indexes.
