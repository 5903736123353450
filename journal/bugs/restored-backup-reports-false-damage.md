# A restored backup reported false damage of `log/kept`

Status: fixed. Rank 2.

**Found by** a model that restored a backup beside an archive, and saw it once.

**How it showed.** The replica logged `found damaged data` for a file of `log/kept/` that it had never had, and counted a damaged range until its repair. Nothing was lost.
A stress test restored backups of six heights in 24 variants, with all background work, and got the report in 30 of 72 runs.

**Cause.** A start compares each gap of the ID index with a sample of local entries. If the archiver had already adopted the archive's catalog, those entries counted as leaving. Their scan then tried to write the tags and the kept chunks,
which a backup from before the upload lacks. It had no source for the chunks, and reported them as corrupt.

I first suspected a race between the inventory and the deletion of a segment. The stack of each report showed the sample instead.

**Fix.** A scan without a remote source only reads the IDs from the local chunks. The archiver writes the tags and the kept chunks before it deletes those. The stress test then passed 360 runs. The fix has no cost.

**Test.** `TestRestoredBackupReportsNoCorruption` takes that sample.
