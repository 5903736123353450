# An index run of version 2 that is overwritten under a running replica hides its IDs

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** The replica reported a repair, answered 404 for a logged ID, logged its retry again and diverged. The other six stayed correct. It is what remains of [the foreign run](storage-index-foreign-run.md).

**Cause.** Such runs have no salt and are sampled only at a start. When filter and pages disagree, the scrubber trusts the pages.

**Fix.** Runs are immutable. After each read of one of version 2, by a lookup, a merge or the scrubber, its size and modification time must equal those from before the start sampled it. Otherwise it is built again.

**Options.** Rewriting these runs takes hours on a long log, during which the bug remains. A filter is not always in memory.

**Cost.** One `fstat` for each read of such a run. A `touch` of the file also causes a rebuild.

**Test.** `TestReleasedRunOverwrittenUnderOpenStoreHidesNoRequestID`.
