# After a restore, two banks paid one payout

Status: fixed. Rank 1.

**Found by** a model that reviewed the ways to pay twice, and shown on real processes by one that tested the ledger.

**How it showed.** The old bank of a moved key restored a backup from before its `set-keys`, and did not repeat that. Both banks then paid a payout without `executing_bank`.

**Cause.** `--last-batch` was the only guard against a rollback, and `set-keys` writes no batch.

**Fix.** The ledger is compared with the key file, which lives outside it. `accept --keys FILE` fails on any difference. Without the option, the run reads the file that the ledger last got its list from, and
fails if that ends a `sole` period which the ledger continues. Only that difference counts, since scripts reuse and remove such files.

| Option | Why not |
|---|---|
| `set-keys` writes an empty batch, as a refusal does. | Nothing books it before the next run, which is this very case, and it would shift the numbers of existing scripts. |
| Require `--keys`. | It breaks every bank's job, also where no key is `sole`. |
| Detect a restored directory by its inode. | A snapshot of the file system keeps the inode. |

**What remains.** A bank that passes no `--keys`, has lost or renamed its key file, and also skips the `set-keys` of the recovery procedure is not stopped. Nothing outside the backup then knows of the move.

**Cost.** A run parses the key list twice.

**Tests.** `TestBackupFromBeforeKeyMoveDoesNotRun` in bank, and `TestBankProceduresPayEachDebtOnce` in test/membership.
