# A restored backup and an unmounted archive logged false damage

Status: fixed. Rank 2.

**Found by** a model that followed the runbook on real processes. The archive's author had suspected the first case.

**How it showed.** After the restore of a backup from before the first upload, the replica logged `found damaged data` for each range of tags, for which the runbook advises a check of the disk.
After an archive had been unmounted, it logged `found missing or damaged objects in the archive` for the objects that it had tried to read. Both ended by themselves.

**Cause.** The adopted catalog marked segments as leaving for which this data directory had never written tags. And a read took each absent object for lost.

**Fix.** A segment needs its tags and kept chunks only once its file is gone, and the archiver writes them before it deletes that. An absent object, like an unreadable one, is damage only if `owner` can be read.

**Cost.** Two further requests for each absent object, and so for each upload.

**Tests.** `TestRestoredBackupReportsNoCorruption`, `TestUnmountedArchiveCausesNoCorruptionReport`.
