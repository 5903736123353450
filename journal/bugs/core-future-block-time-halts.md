# One block with a future time halts signing until that time

Status: fixed. Rank 2. The halt after [an entry with a future time](future-entry-time-halts.md) is open.

**Found by** a model that tested the core with shifted clocks.

**How it showed.** Five replicas' clocks are an hour ahead for 5 s. They finalize a block with that time. After the correction every envelope has expired by the last block's time, so nothing is signed for an hour. Nothing is lost or answered wrongly.

**Cause.** Block time never decreased, and clients set an envelope's expiry by their own clocks. It takes five wrong clocks, or three beside two faulty parties, so it is outside the fault model. But the halt outlasted the fault.

**Fix.** No envelope of a correct submitter is valid at the wrong time, so those blocks are empty, and nothing needs to depend on their time. Three rules under block version 4 use that:

1. The state ignores an empty block, unless a ceremony or a change of membership is open, or the block starts an epoch or new rules. The state's own time still never decreases.
2. If the parent's time is over 10 s ahead of a party's clock, the party proposes and accepts only times near its clock. With correct clocks that never happens.
3. No party proposes or notarizes an envelope until it has stored the block that lowered the time. Otherwise it could vote for the envelope, then apply the earlier block, and drop the envelope as expired.

Entry times, the set of applied envelopes, spending limits and the expiry of proposals all use the state's time. So no envelope applies twice, no limit renews early, and a refusal stays true.
A mempool's refusal to admit an envelope at the wrong time was never final: the caller gets `unavailable`.

On real processes under load, five replicas ran an hour ahead for 8 s, and in a second run all seven. A payout was signed 0.8 s after their restart with correct clocks, its entry had the correct time, and the audit passed. 97c0637 signed nothing in 20 s.

**Cost.** On an idle cluster, a proposal that has expired since the last envelope is ordered once before it is refused. Five clocks that are *behind* together now lower block time too, as far as the state's time.
They could then apply an envelope or proposal that expired in that idle period, although not one that had been refused.

**Limit.** A party that fetches all the wrong blocks from a store, instead of following them, does not notice the decrease for rule 3. An envelope is lost only if that happens to every party that holds it.

**Earlier options,** none of which was built:

| Option | Why not |
|---|---|
| Voters refuse a time that has advanced faster than their monotonic clock. | Five clocks that are corrected forwards, or five machines that resume from a suspension, look the same, and would then halt the service. A clock that is wrong from boot looks like a long outage, which must be accepted. |
| Keep the old time for a minute after a jump. | It covers only errors that are shorter than that, and adds a halt of a minute to each true jump. |
| Let block time catch up at twice the speed. | The halt would last only as long as the error did. But a true jump of a day would halt the service for a day, or until five restarts. |
| Let block time go back, by a proposal. | Verifiers rely on timestamps that never decrease, and envelopes that had expired could be applied again. |
| Clients and mempools use the later of their clock and the block time. | Only this ends the halt in every case. But block time then stands still: no envelope expires, the spool and the set of applied envelopes grow, and no 24-hour limit renews. Each needs a rule of its own, in the SDK and the state machine. |

**Tests.** These failed without the fix: `TestServiceResumesAfterFiveClocksWereAhead`, `TestBlockTimeDecreasesOnlyFromBeyondTheClockSkew`, `TestNoEnvelopeIsNotarizedUntilADecreaseOfBlockTimeIsStored` and `TestEmptyFutureBlockExpiresNothing`.
`TestEmptyFutureBlockRenewsNoLimit` and `TestExpiryOutlastsADecreaseOfBlockTime` check what the fix must preserve. The simulation's checker forbade every decrease, and now permits only that of rule 2.
