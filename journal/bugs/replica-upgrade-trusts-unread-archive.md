# An upgrade trusted a copy of an archive that nobody had read

Status: fixed. Rank 1.

**Found by** a model that tested the new rule for completeness before its release.

**How it showed.** Two parties were complete with a truncated object. One had been restored under `de5420b3` with a copy at a new URL. The other had its archive copied to the same path just before the upgrade.

**Cause.** The upgrade took an equal archive ID and a time of the last scrub as proof of a read. That release sets both when it adopts a catalog, and a copy at the same path changes neither.

**Fix.** Such a verification counts only if the object `owner` is older than the start of the last scrub, so that the archive was not copied since. The object must also have been read by that scrub, or be more than 15 minutes younger than its start, which allows for the server's clock. The party reads every other object at `max_mbit`, and is incomplete until then. Without any exemption, each upgraded party would have been incomplete for 56 hours a terabyte.
The exemption for younger objects [was wrong too](upgrade-trusts-changed-object.md), and is removed.

**Test.** `TestVerificationsOfEarlierReleaseCountAtUnchangedLocation`.
