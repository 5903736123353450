# `store check` neither reported nor recorded a damaged object of the archive

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** With 1 MiB cut from an object, the check exited with 0 and a warning about unchecked messages. The restarted replica was complete, and repaired nothing.

**Cause.** Reads passed damage to the archiver, which an offline store does not run. The check took an invalid object for a block that is not fetched yet.

**Fix.** Each read records damage in the catalog itself, offline too. The check now verifies every object of the catalog first, and fails for an invalid one. That reads the archive once more.

**Test.** `TestDamageIsDurableWhenItIsFound` and `TestCompletenessMatchesModelOfCopies`.
