# A joiner's repeated queries took the time of its peers' first answers

Status: fixed. Rank 2.

**Found by** a model that [checked the promises](../final-check-power-loss.md#joiners) on real processes.

**How it shows.** Two wiped parties started over a thousand small blocks behind, beside peers with slow reads and saturated cores. They applied about 15 blocks a second while the cluster made 60, and stayed at one height for up to 8 s.
They rejoined only after 88 s, with a complete index and a later snapshot. In one sample, 734 envelopes waited for answers while the peers were waiting out their quarter of the time for answers.

**Cause.** A joiner repeats each open query at least about once a second. A peer queued every repetition and answered it, and dropped new queries once its queue was full. The share of repetitions was not measured.

**Fix.** A peer omits a query that is still in its queue. The queued one is answered later than the repetition arrived, so nothing is lost. With the same seed and cores, the parties rejoined as joiners after 33 s.
That is one run of each, on a shared machine. On ten cores with time to spare, they needed 2.6 to 3.9 s even before the change.

**Test.** `TestRepeatedMatchQueriesDoNotDisplaceNewOnes` in `internal/replica/ordering`.
