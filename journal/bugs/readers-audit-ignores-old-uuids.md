# The audit did not compare entries of version 6 with old UUIDs

Status: fixed. Rank 2.

**Found by** a model that read the code of the readers. Only a test of the package has shown it.

**How it showed.** A log with an upper-case UUID from version 4 and its lower-case form under version 6 passed the audit, although version 6 forbids that.

**Cause.** The audit recorded the canonical form of a UUID only from version 5 on.

**Fix.** It records that form for an old UUID too, with a flag, and such a record conflicts only with one that has the flag of version 6. That takes 16 more bytes for each old UUID. The two flags lower the largest log from 2^40 to 2^38 entries, and `audit.state` has version 2, which the previous release refuses.
A state of version 1 is resumed, and cannot get the missing records without a new download. The audit then warns under version 6, if the log had a key before version 5.

**Test.** `TestVersion6EntryConflictsWithEverySpellingOfAnOldUUID` and `TestAuditResumesAStateWithoutOldUUIDs`.
