# An index merge delayed payouts on a shared disk

Status: not reproduced. Rank 2.

**Found by** the model that measured the [filters](../id-filters.md). One run with 7 × 10^8 entries and seven replicas on one disk had a p99 of 2.1 s, while other work raised the load average to 220.

**Tried.** Seven indexes on one disk each took 8 million pairs at full speed and merged them, in 8.5 s, beside a loop that appended 20 KB and synced it. The machine was busy with other work. This was one run, far smaller than the original, and without replicas.

| The loop's sync | p50 | p99 | Slowest |
|---|--:|--:|--:|
| before | 0.9 ms | 6 ms | 17 ms |
| during the merges | 2.2 ms | 21 ms | 35 ms |
| afterwards | 1.8 ms | 18 ms | 27 ms |

**One possible cause is fixed,** and was in that measurement. A merge synced its run every 4 MiB, but its filter only at the end: about 50 MB at once in the original run, and 1 GB after a year. The filter is now synced every 1.2 MB. Whether that caused the 2.1 s is unknown.

**Not done.** Merges have no rate limit. One would slow a snapshot sync, and no measurement shows a need when each party has its own disk. The index has still not run with more than 7 × 10^8 entries, and the 18 s for loading a year's filters
is a calculation. Lookups are correct during that load, and read the runs.

**Test.** `TestLargeFilterIsSyncedInSteps`.
