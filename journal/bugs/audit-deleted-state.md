# An audit without `audit.state` silently forgot its checkpoint

Status: fixed. Rank 2.

**Found by** a model that read the audit's code.

**How it showed.** In a test of the package, `audit.state` was deleted, and all parties then served another history. The audit passed.

**Cause.** A missing file was taken for a first run, [as in the monitor](monitor-deleted-checkpoint.md).

**Fix.** The audit fails if `control-entries` exists without the state. That check alone would also stop a first run that crashed before its first save, so a new audit now writes an empty state first. A directory that is deleted whole still cannot be told from a new one.

**Cost.** One more synced write in a first run. If a first run of 97c0637 ended between writing those two files, its directory must be removed; it has no progress.

**Test.** `TestMissingStateFileHidesNoFork` in `internal/verify/audit` failed before the fix. `TestResumesAfterCrashBeforeTheFirstSave` covers the crash.
