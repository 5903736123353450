# A wrong `archived` file makes a store `complete` without its old blocks

Status: open. Rank 2.

**Found by** a model that read the store's code. It is shown in a unit test only.

**How it shows.** A store gets the `archived` file of another party or cluster. It then neither misses nor fetches the segments below that height, although its party has no archive of them.

**Cause.** The file has a height and a checksum, and nothing that binds it to its store.

**Next.** Store the party and the last archived block's digest in a new version of the file. That was not tried. Deleting the file together with `progress` undoes the effect (`TestWrongArchivedHeightCanBeUndone`).

**Test.** `TestWrongArchivedHeightHidesNoMissingSegment` in `internal/replica/storage` is expected to fail.
