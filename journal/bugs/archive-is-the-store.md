# The archiver deleted a segment that was its own archive copy

Status: fixed. Rank 1.

**Found by** a model that read the deletion path. It was shown in a unit test.

**How it showed.** `store/chain` or `store/log` was a symbolic link into the archive's directory, as it is when an operator has moved a table to a large disk and later makes that disk the archive.
The read-back verified the local file, and the deletion removed the only copy. The status stayed `working`.

**Cause.** The configuration compares only the paths of the two roots. `store archive` had refused a destination that was its source by locking both directories, and that check was removed with it.

**Fix.** Before it reads an object back or replaces it, the archiver compares its device and inode with those of the local segment. That covers bind mounts too.

**Cost.** A hard link is refused as well, although it would survive the deletion. A network file system that exports the store to its own machine is not recognized.

**Test.** `TestSegmentIsNotItsOwnArchiveCopy`.
