# A wrong `archived` file makes a store `complete` without its old blocks

Status: fixed. Rank 2.

**Found by** a model that read the store's code. It was shown in a unit test only.

**How it showed.** A store got the `archived` file of another party or cluster. It then neither missed nor fetched the segments below that height, although its party had no archive of them. Another store's `progress`, which has a copy of the height, had the same effect.

**Cause.** The files had a height and a checksum, and nothing that bound them to their party.

**Fix.** Version 2 of both files names the cluster and the party. A replica ignores another owner's `archived`, and treats another owner's `progress` as lost. Offline commands take the owner from `progress`.
A start that finds no owner there copies the height of a version 1 `archived` file, which does not count afterwards.

**Options.** The digest of the last archived block adds nothing to the cluster's ID, and a party that passed over the block does not know it.

**Left.** A version 1 file has no owner, so a wrong one is adopted if it is present at the upgrade, or when `progress` is lost. Deleting both files undoes that.

**Cost.** A new version of `archived`. A store that is copied to another party verifies its blocks again, and fetches the archived ones.

**Tests.** `TestWrongArchivedHeightHidesNoMissingSegment`, `TestOwnArchivedHeightSurvivesLossOfEitherFile`, `TestReleasedStoreKeepsItsArchivedHeight`, `TestWrongArchivedHeightCanBeUndone`.
