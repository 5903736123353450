# An audit passed on a checkpoint of any age

Status: fixed. Rank 2.

**Found by** a model that read the audit's code.

**How it showed.** Six parties were unreachable, and the seventh served an old checkpoint. `custody audit` called the log sound and exited with 0, although it had seen none of the later entries. A cache in front of all parties had the same effect.
`custody reconcile` without `--expected` took the end of the log from the same function.

**Cause.** The largest valid checkpoint was the target, whenever it had been cosigned.

**Fix.** A served checkpoint must have five cosignatures of the last 2 minutes, the monitor's default limit. Otherwise the audit prints its summary and exits with 1. `reconcile` fails only if later entries could belong to its range.

**Options.** Requiring five answers would not detect a cache, and would fail although one party serves a checkpoint that is provably recent.

**Cost.** Both commands fail after the cluster has had no quorum for 2 minutes, or with a clock that is that much ahead.

**Test.** `TestOldCheckpointFailsAuditUnlessAPartyHasARecentOne` in internal/verify/audit and `TestOnlyAFinalRangeIsComparedUnderAnOldCheckpoint` in internal/verify/reconcile failed before the fix.
