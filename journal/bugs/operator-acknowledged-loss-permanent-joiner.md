# After an acknowledged loss of entries, a replaced disk never recovered

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools on real processes.

**How it showed.** All seven archives had lost a segment of entries. With `--acknowledge-loss 65535/1048576`, the status said `Planned work may start.`, and an operator replaced a working disk.
That party stayed a joiner, never fetched the later blocks, and reported no gap, so the acknowledgement had no effect any more.

**Cause.** The gate treated lost entries like lost blocks, although an index can be built only from the entries. The backfill of the blocks waited for that of the entries.

**Fix.**

- With lost entries, the gate permits planned work except for emptying a disk or replacing a party.
- A joiner starts to fetch the blocks after five attempts that yield no further entry. Starting at once would slow every ordinary joiner's index.
- The status reports a loss of entries that all parties other than joiners have, and names the joiners that it blocks. One of them closes the gate only while it lacks later blocks.

**What remains.** A disk that fails after such a loss leaves a joiner until a copy of the entries is restored. A peer's index cannot replace them, because nothing would prove it complete.

**Tests.** `TestLossOfEntriesPermitsNoEmptyDisk` and `TestJoinerFetchesBlocksWhileNoPartyHasItsEntries`. The finder's script waits for the permission that is now refused. A copy that accepts the new line and empties the disk anyway passed once: the party fetched the later blocks, and the gate opened again.
