# The repair of four segments of the chain stalled a replica

Status: fixed. Rank 2.

**Found by** a model that tested the inventory on real processes.

**How it showed.** A replica was fetching four deleted segments when a retry met a damaged entry. It applied no block until a segment had arrived. It also fetched the same blocks several times.

**Cause.** A repair of blocks covers the whole gap above its range. Four of them fetched the same gap, and took all slots, so the repair of the entry waited.

**Fix.** Only one repair of blocks runs at a time.

**Cost.** Separate gaps of the chain are repaired one after another.

**Test.** `TestRepairsOfBlocksLeaveRoomForOthers` in `internal/replica/storage`.
