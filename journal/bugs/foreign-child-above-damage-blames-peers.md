# A foreign segment above a damaged block made the replica blame its peers

Status: fixed. Rank 2.

**Found by** a model that tested [the fix for an intact block](foreign-segment-blames-peers.md).

**How it showed.** The replica logged `peer sent invalid stored data` for its six honest peers.

**Cause.** The foreign child was then the only local evidence of the block's digest, so a true answer looked like a false one.

**Fix.** A block that is not the parent of the stored child is blamed only if that child is proven: it links, within 1,024 blocks, to a valid certificate or to the last block.
Otherwise the answer counts as absent. It is rejected either way. We had believed that proving the child needs the whole chain above it, but the next certificate suffices.
Deferring the blame until another peer's answer verifies would have hidden a liar that alone answers.

A segment of another history that five of this cluster's own keys have certified still counts as proven. Two such histories are beyond the fault bound.

**Cost.** The first header of each response is parsed twice. A mismatch reads the blocks up to the next certificate, and verifies it. A liar is not logged if damage lies between the child and that certificate.

**Test.** `TestMismatchedChildAboveCorruptionCausesNoBlameOfPeers` and three cases of `TestOnlyProvenChildCausesBlameOfPeer`, in `internal/replica/storage`, failed without the fix. Its other four cases require that a liar is still blamed.
