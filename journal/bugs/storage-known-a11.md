# A damaged last vote passed for a torn tail

Status: fixed. Rank 2.

**Found by** a model that read the record log, and shown on real processes by one that tested storage.

**How it showed.** After a power loss and one flipped bit in the last record, the replica dropped a vote that it had synced and sent, without a message. The peers' reports exposed the loss in all four runs.

**Cause.** The marker that proves a record synced is written after the fsync, and was durable only with the next one. An idle party has none for a second.

**Fix.**

- After 100 ms without a write, the marker gets an fsync of its own. Damage before it then makes the vote log corrupt, and the party stale.
- Within that time, a tail that no interrupted write explains makes the vote log [uncertain](operator-known-a4.md), so that the party needs five reports. An interrupted write leaves a file that ends within a record, or a sector of zeros.
- Every dropped tail is logged.
- Each start writes the vote log to a new file before it sends anything. So it never relies on pages that a failed fsync has left only in the cache.

| Option | Result |
|---|---|
| A second fsync before each vote is sent. | It closes the window, but puts two more fsyncs into each block's latency. Not built. |
| Every dropped tail is stale. | A power loss of all parties would need `recover --force`. |
| Every dropped tail needs five reports. | A power loss beside two dead parties would stop the service, although no disk is damaged. |

A sector that reads as zeros, and holds the last records and their marker, is byte for byte a write that never happened. The peers' reports remain the only evidence of that.

**Cost.** At most ten more fsyncs a second, when the cluster is nearly idle.

**Test.** `TestFlippedBitInUnmarkedRecordsIsNoTornTail` flips every bit of the last records and cuts the file at every byte. It is in `internal/platform/durable` with `TestCorruptTailStaysUncertainUntilReplace`.
`TestIdleVoteLogProvesThatItsLastRecordWasSynced` is in `internal/replica/ordering`.
