# One block with a future time halts signing until that time

Status: open. Rank 2.

**Found by** a model that tested the core with shifted clocks.

**How it shows.** Five replicas' clocks are an hour ahead for 5 s. They finalize a block with that time. After the correction every envelope has expired by the last block's time, so nothing is signed for an hour. Nothing is lost or answered wrongly.

**Cause.** Block time never decreases, and clients set an envelope's expiry by their own clocks. It takes five wrong clocks, or three beside two faulty parties, so it is outside the fault model. But the halt outlasts the fault.

**Options.** I worked these through on paper and built none.

| Option | Why not |
|---|---|
| Voters refuse a time that has advanced faster than their monotonic clock. | Five clocks that are corrected forwards, or five machines that resume from a suspension, look the same, and would then halt the service. A clock that is wrong from boot looks like a long outage, which must be accepted. |
| Keep the old time for a minute after a jump. | It covers only errors that are shorter than that, and adds a halt of a minute to each true jump. |
| Let block time catch up at twice the speed. | The halt would last only as long as the error did. But a true jump of a day would halt the service for a day, or until five restarts. |
| Let block time go back, by a proposal. | Verifiers rely on timestamps that never decrease, and envelopes that had expired could be applied again. |
| Clients and mempools use the later of their clock and the block time. | Only this ends the halt in every case. But block time then stands still: no envelope expires, the spool and the set of applied envelopes grow, and no 24-hour limit renews. Each needs a rule of its own, in the SDK and the state machine. |

**An attempt that was reverted.** Commit 95d2c02 built a sixth option. No correct submitter's envelope is valid at the wrong time, so those blocks are empty. The state ignored the time of empty blocks, and block time could return to
the clocks from over 10 s ahead. On real processes under load, signing resumed 0.8 s after five clocks that had been an hour ahead were corrected. But five clocks that stepped *back* then [backdated a payout](slow-clocks-backdate-payouts.md).

**Why no automatic fix is safe.** These two histories give every party the same clock readings and blocks:

| | First | Then |
|---|---|---|
| 1 | The parties restart with clocks that are a day ahead. | The clocks are corrected. |
| 2 | The parties restart after an outage of a day. | Their clocks and the submitter's step back by a day. |

A rule that signs in the first also signs in the second. With the clocks' time, it backdates the payout in the second, so a limit is spent twice and a void misses it. With the block's time, it renews every limit a day early in the first.
Only an operator's knowledge can tell them apart. A command for that would be a new feature, and would need the rules of 95d2c02.

**Prevention is not safe either.** [Two further attempts](../clock-steps.md) kept empty blocks from following a step of the clocks. The second ended this halt on real processes, but both backdated a payout in another history, and are reverted.

The parties should use independent time sources, and a time daemon that refuses large steps.

The health checks no longer deny the halt: `/status` has the cause `future_block`, `custody status` exits with 1, and `/readyz` is 503 (`TestBlockTimeAheadOfClockIsReported`).

**Test.** `TestServiceResumesAfterFiveClocksWereAhead` in `internal/replica/ordering/consensus` is expected to fail. It starts five parties with wrong clocks, which none of the first three options would notice.
