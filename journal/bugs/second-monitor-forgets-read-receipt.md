# The monitor forgot a receipt that it read ahead of the checkpoint or just before a crash

Status: fixed. Rank 2.

**Found by** a model that tested the [fix for late receipts](readers-segment-forgets-late-receipt.md).

**How it showed.** A payout is known by its ID, and the receipts file is replaced before its row appears. The correct row then raises `unknown_payout` until the receipt is put back, in two cases.
In the first, `monitor --once` ran just after the signing, and read the receipt while the public checkpoint was older. In the second, the monitor got SIGKILL before its next save. In the finder's run with 60,000 payouts, one SIGKILL made 1,700 unknown, and SIGTERM none.

**Cause.** `retainOutcomes` kept hashes only for pending, unknown and uncompared payouts, so not for a receipt whose entry is yet to be read. A new hash also waited for `keysSaveInterval`, which is 10 s.

**Fix.** The monitor also retains the hashes of the receipts whose entries are unread, which `keys.json` already lists. And each read of the receipts file writes the receipts that the saved state lacks to `recent-receipts.json`,
with their keys and indexes. A restart reads them from there, and the next save of `keys.json` removes the file.

| Option | Why not, or why |
|---|---|
| Save `keys.json` and `outcomes.json` in each pass | It rewrites up to a million pending payouts each time. |
| A new version of `outcomes.json` with keys and indexes, saved in each pass | We first expected this. That file is as large as the pending payouts, and the previous release could not read it. |
| Let `--once` wait for a checkpoint that covers its receipts | It leaves the crash. |
| **A third file with only the recent receipts** | Chosen, and the only one that was built. It has about 10 s of receipts. No existing format changes, so an older state needs no conversion, and the previous release ignores the file. |

**Cost.** With `--expected`, one more write and fsync for each read that finds new receipts. A first run writes all its receipts there once. That was not timed.

**Test.** `TestReceiptAheadOfTheCheckpointIsRetained`, `TestReceiptReadBeforeACrashIsRetained`, `TestReceiptOfAnUnreadEntryOutlastsTwoCrashes`, `TestLateReceiptOfASegmentOutlastsTwoCrashes` and `TestDamagedRecentReceiptsStopTheMonitor`, in virtual time.
