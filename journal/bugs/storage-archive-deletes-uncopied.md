# store archive deleted a segment that it had not copied

Status: fixed. Rank 1.

**Found by** a model that tested the store, with only the manual's steps: a party with a lost disk passed over archived blocks, got their segment from another archive, and archived again.

**Symptom.** The command exited with 0 and "segments moved: 0", and 65,535 blocks were in neither the store nor the archive.

**Cause.** To finish an interrupted run, it deleted every segment below the archived height, and assumed that the destination had them.

**Fix.** That step is gone. A segment below the archived height is the next one to archive, with the same age limit, copy and read-back as any other. Three related losses are closed too. A segment that
changes during the copy stays. Each block, not only the first, is compared with one that the archive has already. A destination inside the store, where a start deletes unknown files, is refused.

**Options.** Leaving such segments alone would lose nothing, but a disk would keep every interrupted run's segment.

**Cost.** A repeated run reads the archive's copy once more.

**Tests.** `TestArchiveCopiesRestoredSegmentBeforeDeletingIt`, `TestArchiveKeepsSegmentThatChangesDuringCopy`, `TestArchiveInsideStoreIsRefused`. `TestArchiveSurvivesPowerLoss` cuts the power at each sync of a run, which had
not been tried, and found no loss.

**Later.** `store archive` and its tests were removed when [the replica took over archiving](../archive.md). `TestObjectIsVerifiedAgainBeforeDeletion`, `TestBucketFaultAtEachCall` and `TestArchiveSurvivesPowerLossAtEachSync` cover this case there.
