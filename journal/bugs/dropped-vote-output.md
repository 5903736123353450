# A stopping replica could store a block that its own unwritten vote certified

Status: fixed. Rank 1.

**Found by** a model that checked [a false alarm of the simulation](../restart-and-liveness.md#a-reported-fork-at-seed-297940) against the real host. 275 stops under load did not show it.

**How it showed.** A directed test appended such a block in 5 of 80 runs. After a restart the party would not know the vote, and could help to finalize another block at that height.

The same gap can pass block h + 1 without block h. The chain takes that for a forged history and writes `diverged`, so a healthy replica would refuse to start after an ordinary stop,
or stop at an epoch switch. That was a guess from reading. A second test confirms the gap: without the fix the loop queued block 2 before block 1, or a later pair, in 5 of 5 runs.

**Cause.** `dispatchOutputs` queues an output with a `select` that also waits for the end of the context, and the loop chose its next event in the same way. So it could drop one output
and queue the next, which the writer could still release.

**Fix.** The loop handles no event once the context has ended, so a dropped output is the last. The cores are not used again, except that the next epoch reads whether the party had rejoined.
The block that shows this is durable by then. [The search for the same mistake](cosign-before-fsync.md) found no third case.

It found a related one, by reading. An epoch reports only its first error. If a switch interrupted a repair, a failed fsync of the vote log or spool just afterwards was lost, and the next epoch opened the files again.
Closing a record log now returns its earlier failure, which `TestRecordLogStopsAfterFailedSync` checks.

**Cost.** None.

**Test.** `TestLoopHandlesNoEventAfterCancellation` in `internal/replica/ordering` failed in 20 of 20 runs without the fix. `TestStoppingLoopQueuesNoBlockAfterADiscardedOne` covers the gap between blocks, and
`TestBlockIsAppendedOnlyAfterVoteLogSync` the order of the fsync and the block.
