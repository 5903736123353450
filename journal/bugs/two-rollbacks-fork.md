# Two rollbacks in a row and one liar could fork the log

Status: fixed. Rank 1.

**Found by** a model that [reviewed the rejoin rule](../review-rejoin.md), on paper.

**How it showed.** A directed schedule now plays it on the production cores. Party A casts `nullify`, is rolled back undetected, resumes, and casts `finalize` for a covered view. Only A gets that finalization, and shows `rejoined`.
The operators then roll back party B, which has also cast that `finalize`. None of B's reporters has the finalization, so B casts the `nullify`. The checker stopped with
`both nullify(2.36, 3.0) and finalize(2.71, 9c2a) can be certified`, although the operators never had three faulty parties by the status.

**Cause.** `rejoined` said that the party would contradict no lost vote in future. Operators also read it as "this party no longer uses up a fault", but the votes that it had cast while resumed still did, until the others had moved past them.

**Fix.** A probe states the highest finalization in its sender's vote log. A party shows `rejoined` only once four peers state one at or above its own at the rejoin. Any party that is rolled back afterwards gets it
in a report, and casts no vote about those views. [The design page](../../docs/design/recovery.md#why-a-rejoined-party-contradicts-no-lost-vote) has the argument. The party votes as early as before.

| Option | Result |
|---|---|
| Confirm only after a resumption. | A party can resume, restart, and then rejoin without resuming. |
| Count reports instead of probes. | A party whose reports from two peers are lost would never show `rejoined`, which an existing test requires. |
| Use the finalized view that probes already had, and write a deferred finalization before each probe. | With fsyncs of 150 ms the simulated term rose by 5 in 15 s, where 3 are allowed. Dropped for a field of its own. |
| Stop querying at the rejoin. | In an idle cluster the confirmation then waited for a heartbeat block: 1.68 s instead of 0.60 s after a first start. |

The runbook's restore and [the recognition of copies](operator-known-a4.md) make the first undetected rollback rarer as well.

**Cost.** Probes have 8 more bytes. In the simulation at 30 ms, `rejoined` comes 560 ms after a restart instead of 440 ms. The leader proposes empty blocks for that long, so each peer's budget of them is a quarter larger.

**Test.** `TestConsecutiveRollbacksDoNotFork`, `TestRejoinIsShownOnceFivePartiesHoldItsFinalization` and `TestProbeClaimsOnlyRecordedFinalization` in `internal/replica/ordering/consensus`.
