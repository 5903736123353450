# An upgrade trusted an archived object that had changed after its last read

Status: fixed. Rank 2.

**Found by** a model that tested the upgrade from `de5420b3` on real processes.

**How it showed.** An object was truncated while its party ran that release. After the upgrade the party was complete, and the status permitted planned work, although that object was its only copy of the blocks up to 65,535.

**Cause.** The release recorded no versions. The upgrade took a change time after the start of the last scrub as proof of an upload, which the release reads back. But every modification has such a time too.
It also trusted a scrubbed object whatever its change time.

**Fix.** A verification of the release counts only if its last scrub has read the object, and the object is over 15 minutes older than that scrub's start. The party reads all other objects.
A check of the size would find only a truncation, and an immediate scrub would leave the party falsely complete until it ends.

**Cost.** An upgraded party reads the uploads of up to about 30 days at `max_mbit`, which is the whole of a younger archive, and the rest of an unfinished scrub. It is incomplete until then, by default for 56 hours a terabyte.
It signs meanwhile, and restarts and upgrades need not wait.

**Test.** `TestVerificationsOfEarlierReleaseCountAtUnchangedLocation` has three such cases. The finder's script passed once on real processes: the party repaired the object.
