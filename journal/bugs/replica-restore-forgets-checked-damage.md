# A restore forgot the archive damage that `store check` had found

Status: fixed. Rank 2.

**Found by** a model that tested the new rule for completeness before its release.

**How it showed.** `store check` named an object with a flipped bit. The operator then replaced the disk, and the rebuilt party was complete with that object.

**Cause.** An offline store recorded the damage only on its disk. The archive kept the object's stamp.

**Fix.** The check removes the stamps of the damaged objects from `verified`, after the first damage and at its end. So a failing check lists the archive twice, and writes to it.

**Test.** `TestDamageThatCheckFindsOutlivesTheDisk`.
