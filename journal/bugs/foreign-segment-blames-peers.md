# A foreign segment made the replica blame its honest peers

Status: fixed. Rank 2.

**Found by** a model that tested the repair of blocks.

**How it showed.** With another cluster's segment, the replica logged `peer sent invalid stored data` for all six peers. The repair completed.

**Cause.** It took the expected digest of the intact block below the segment from that block's foreign child.

**Fix.** A response with the store's own intact block counts as absent, not as invalid.

**Cost.** One more read for each response.

**Test.** `TestMismatchedChildCausesNoBlameOfPeers` failed without the fix.
