# A party was `complete` with another cluster's segment below a repaired gap

Status: fixed. Rank 2.

**Found by** a model that tested the inventory on real processes.

**How it showed.** One segment of the chain was replaced by another cluster's, and the next was deleted. The replica fetched the deleted one and became complete, with the foreign blocks.

**Cause.** The check of a link passes over an unreadable block. So the lower segment counted as verified, and its file never changed again.

**Fix.** A segment is verified only if both blocks of its link were read.

**Cost.** Two more reads for each segment.

**Test.** `TestMismatchedSegmentBelowGapIsNotVerified` in `internal/replica/storage`.
