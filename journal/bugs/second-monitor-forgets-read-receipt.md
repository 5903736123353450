# The monitor forgets a receipt that it read ahead of the checkpoint or just before a crash

Status: open. Rank 2.

**Found by** a model that tested the [fix for late receipts](readers-segment-forgets-late-receipt.md).

**How it shows.** A payout is known by its ID, and the receipts file is replaced before its row appears. The correct row then raises `unknown_payout` until the receipt is put back, in two cases.
In the first, `monitor --once` ran just after the signing, and read the receipt while the public checkpoint was older. In the second, the monitor got SIGKILL before its next save. In the finder's run with 60,000 payouts, one SIGKILL made 1,700 unknown, and SIGTERM none.

**Cause.** `retainOutcomes` keeps hashes only for pending, unknown and uncompared payouts, so not for a receipt whose entry is yet to be read. A new hash also waits for `keysSaveInterval`, which is 10 s.

**Options.** These were judged from the code, and none was built.

- Retaining each receipt at or above its key's `CompleteSize` needs that key and index after a restart. `outcomes.json` has neither, so this needs a new version of it, and is the likely fix.
- Without them, a restarted monitor cannot tell a hash whose entry is still to come from one that only the previous `keys.json` needed. Keeping both lets the file grow without a bound under repeated `--once`.
- Saving `outcomes.json` in each pass does not suffice. A restart drops the hashes of payouts that the older `keys.json` lacks, before it reads their entries again. Saving both files in each pass rewrites up to a million pending payouts each time.
- Letting `--once` wait for a checkpoint that covers its receipts leaves the crash.

**Test.** `TestReceiptAheadOfTheCheckpointIsRetained` and `TestReceiptReadBeforeACrashIsRetained`, in virtual time.
