# An index run of version 2 that is overwritten under a running replica hides its IDs

Status: open. Rank 2.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** The replica reported a repair, answered 404 for a logged ID, logged its retry again and diverged. The other six stayed correct. It is what remains of [the foreign run](storage-index-foreign-run.md).

**Cause.** Such runs have no salt and are sampled only at a start. When filter and pages disagree, the scrubber trusts the pages.

**Left to try.** Rewrite these runs with a salt, or take one for damaged when its filter disagrees. No fix has been tried yet.

**Test.** `TestReleasedRunOverwrittenUnderOpenStoreHidesNoRequestID` is expected to fail.
