# The scrubber missed a deleted run, and stopped at the first damaged one

Status: fixed. Rank 2.

**Found by** a model that read the index's code. Unit tests confirmed both.

**Symptom.** A deleted run went unnoticed until the next start, which then indexed the log again from that run onwards. Of two damaged runs, a pass found one, and the next pass can be days later.

**Cause.** The scrubber read through the open descriptor, and returned at the first error.

**Fix.** It opens each run by its path as a start would, compares that file with the open one, and continues after damage. A deleted `store/ids` is created again.

**Options.** Copying a deleted run from its descriptor would be quicker than building it from the log, but is a second kind of repair for a rare event.

**Cost.** None.

**Tests.** `TestFilesChangedUnderOpenIndexAreRepaired`, `TestOneScrubFindsEveryCorruptRun`.

**Also closed, by reading and without a test.** A run that was reported during the last moments of a repair was dropped with that repair, until the next pass. The store now checks for such a run afterwards.
