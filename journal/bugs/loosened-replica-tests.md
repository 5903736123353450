# Loosened and weak tests of the replicas

Status: fixed. Rank 2.

**Found by** models that compared the tests with their earlier versions, and that planted bugs in consensus. The cause was the same each time: a test had followed a change of the product.

## Loosened

| Test | Was | Became | Now |
|---|---|---|---|
| catching up by digest (871e96f) | 5 s | 15 s | f731bf7 restored it as `TestCatchUpFetchesOnlyFinalizedEnvelopesWithinTheLookahead`. It has the workload and limits of the version before 871e96f. |
| late direct copies (871e96f) | 300 ms | 40 ms | f731bf7 restored it as `TestLateDirectCopiesCauseNoQueries`, with the original lag and length, and two grace periods for the final fetch instead of five. |
| the age of a published checkpoint (df134e1) | 100 ms | 300 ms | [restored](stale-published-checkpoint.md) |
| the evening's rehearsal (485688a) | proxies throughout, and a comparison of logs | neither | The scenario `evening` has both, and [passes on one machine](evening-single-calls.md). |

f731bf7 removed three tests of 97c0637 from these packages. Two are the loosened versions above. The first of them also bounded the held bytes by the head of the queue, which
`TestQueriesStayAtTheHeadWhileRangesAreOpen` now does for a host that takes ranges, as every replica does. The third, `TestLateIndexMustReferToAnAcknowledgement`, tested a field that is gone.
`TestEachAcknowledgementHasOneLateFlag` makes the same two checks on its successor.

## Weak

| Weakness | Now |
|---|---|
| The simulation's checker missed a delivery on four `finalize` votes. My version of that bug ran until seed 266, and then the core itself panicked. | A released block needs a view at or above its own that five parties have voted to finalize. The checker reports the planted `DeliveryOnFourVotes` within 30 schedules. 1,500 schedules of the real core pass. |
| `propose-late` ignores the timeout's back-off, which its proxy cannot see. | `TestLateLeadersAtHighestMarginKeepPromisedLatency` covers it in the simulation. A leader that is 250 ms late keeps its term, with a p99 of 473 ms at a round trip of 30 ms and 651 ms at 80 ms. At 350 ms both liars are replaced, with 908 and 1,173 ms. |
| The test of the term's rise had one seed. | It has eight. With 1% loss, seed 5 gave a rise of 4, where the limit was 3. So that limit is no property of the design: the margin rises only after three replaced leaders, which need not fall into the first 5 s. Seed 1 keeps it, and the others may use one rotation of seven. |
| CI never ran the race detector. | It runs on `chain`, `checkpoint`, `heartbeat`, `relay`, `transfer` and `platform`, which passed seven times. The other packages [time out under it](../test-duration.md#the-race-detector), or were not tried again. |
| `late-in-every-role` failed its check that a liar still leads, on a contended host. | Unchanged. The liar leaves 30 ms of the margin for scheduling, and a host that takes more gets it replaced, as it should. The benchmark then rightly refuses to report that row as a late leader's. One run at 12,000/s with real packets passed, with no change of term and a worst window of 257 ms. |

A model that planted defects found two more gaps. The two tests of rejoining now also require the phase before the peers' confirmation, and let no time pass. `TestSimulation` finds the planted bug
`AncestorsOmitPendingOutput` in 0 of 15,000 seeds, against 4 of 2,000 at 97c0637. [Its cause and fix](simulation-misses-omitted-ancestors.md) have their own file.
