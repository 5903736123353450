# A foreign segment above a damaged block makes the replica blame its peers

Status: open. Rank 2.

**Found by** a model that tested [the fix for an intact block](foreign-segment-blames-peers.md).

**How it shows.** The replica logs `peer sent invalid stored data` for its six honest peers.

**Cause.** The foreign child is then the only local evidence of the block's digest, so a true answer looks like a false one.

**Options.** Deferring the blame until another peer's answer verifies would hide a liar that alone answers. Proving the child first needs the whole chain above it. We built neither.

**Test.** `TestForeignChildAboveDamageCausesNoBlameOfPeers` in `internal/replica/storage` is an expected failure.
