# One damaged block in another cluster's segment stopped its repair

Status: fixed. Rank 2.

**Found by** a model that tested the store's fixes on real processes.

**How it showed.** The repair stopped with 60,415 foreign blocks, and said that no party had the data. The party stayed incomplete.

**Cause.** The damaged block's digest came from its foreign child, and the search for a broken link ended at the first damage.

**Fix.** That search runs downwards and passes over damage. A damaged block just below a repaired range schedules the next one too.

**Cost.** None measured.

**Test.** `TestCorruptMismatchedBlockIsReplaced` in `internal/replica/storage` failed before the fix.
