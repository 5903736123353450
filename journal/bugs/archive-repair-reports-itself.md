# A repaired object of the archive was reported as damaged again

Status: fixed. Rank 2.

**Found by** a model that [searched the tests for failures by chance](../chance-failures-end-to-end.md).

**How it showed.** Within 0.5 s of each repair from the peers, the party logged the same object as damaged. It was incomplete again until it had read the whole object once more.

**Cause.** The repair tries the archive before the peers, and each of its failed reads queued a report. The archiver took those from the queue after the repair.

**Fix.** A read does not report an object that the catalog lists as damaged.

**Cost.** None.

**Test.** `TestObjectUnderRepairIsNotReportedAgain`.
