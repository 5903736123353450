# A power loss during a repair left a `complete` party with zeroed blocks

Status: fixed. Rank 2.

**Found by** a model that tested the store on real processes.

**How it showed.** A deleted segment was being fetched when the power failed, after the slots and the file's end had reached the device. The party then allowed planned work, with 2,084 to 3,869 zeroed blocks.

**Cause.** Only the gap's lowest range was saved as damaged, and the inventory reads only slots.

**Fix.** The repair saves each range before it writes there, and syncs it before the next. Listing all ranges of a gap would make the list as long as the chain.

**Cost.** One sync of the chain and one write of the list for each 1,024 repaired blocks.

**Test.** `TestRepairSavesEachRangeBeforeItWritesThere` in `internal/replica/storage` failed before the fix.
