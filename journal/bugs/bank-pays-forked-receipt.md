# The ledger paid receipts of a fork

Status: fixed. Rank 1.

**Found by** a model that combined the bank's ledger with a rollback across an epoch switch.

**How it showed.** Retired and rolled-back parties signed two IDs for 99.00 EUR. The log had one for 10.00 EUR and a cancellation of the other. An online ledger paid both forked receipts, and then took the genuine one for accepted earlier.

**Cause.** Receipts were verified by their signatures alone, although the run had just fetched a current checkpoint.

**Fix.** Before a payout is accepted, the parties must prove that its checkpoint, and that of its first payout's receipt, is a prefix of the current one. A proven other root rejects the line, and a missing proof fails the run. A checkpoint that is larger
than the current one causes a new challenge, and is rejected if it is still larger.

| Option | Why not |
|---|---|
| Check only the checkpoints of ended epochs. | A fork within the current epoch would be paid. |
| Compare each leaf with the hash tiles. | It needs 8 KiB for each 256 entries of the log that have a receipt, from the budget that audits use. |

**Cost.** One consistency proof for each distinct checkpoint of the accepted payouts, 32 at a time. At a round trip of 30 ms that is by calculation about 1,000 checkpoints a second. `--allow-without-quorum` skips the check if it has no quorum.

**Tests.** `TestReceiptOfForkIsRejected`, `TestFirstPayoutOfForkIsNoEvidence` and `TestReceiptNewerThanRunIsAccepted` in bank.
