# The consensus simulation no longer found a planted bug

Status: fixed. Rank 2.

**Found by** a model that planted defects in consensus.

**How it showed.** `TestSimulation` passed 15,000 schedules with `AncestorsOmitPendingOutput`, which hides from the mempool the finalized blocks that `TakeOutput` has not returned yet.

**Cause.** The checker saw that bug only once a repeated envelope was finalized, and eb8d355 made that much rarer.

| Code, with the planted bug | Failed schedules |
|---|---|
| 97c0637 | 4 of 2,000 |
| 8b66134, the last change of the simulated cores before eb8d355 | 3 of 3,000 |
| eb8d355 | 0 of 3,000 |
| c04c911 | 0 of 3,000 |
| c04c911, with a mempool that forgets that a proposal was invalid | 3 of 3,000 |
| with the fix | 21 of 66 |

Before eb8d355 the mempool examined an invalid proposal again after each event, so one examination with an incomplete list sufficed for a vote. Since then it keeps the first verdict,
which is nearly always made with a complete list. That change is correct: a proposal's size and its repetition of an ancestor's envelope are permanent.

**Fix.** The simulation asserts, at each `BuildPayload` and `CheckPayload`, that the blocks continue the mempool's chain without a gap. It draws no random number, so every schedule is unchanged.
3,000 schedules each of `TestSimulation` and `TestSwitchSimulation` pass with the real core.

**Cost.** None in the product.

**Test.** `TestSimulationFindsPlantedBugs/AncestorsOmitPendingOutput`, with `-mutation-schedules 100`.
