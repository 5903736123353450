# The ledger paid receipts of a fork

Status: fixed. Rank 1.

**Found by** a model that combined the bank's ledger with a rollback across an epoch switch.

**How it showed.** Retired and rolled-back parties signed two IDs for 99.00 EUR. The log had one for 10.00 EUR and a cancellation of the other. An online ledger paid both forked receipts, and then took the genuine one for accepted earlier.

**Cause.** Receipts were verified by their signatures alone, although the run had just fetched a current checkpoint.

**Fix.** Before a payout is accepted, the parties must prove that its checkpoint, and that of its first payout's receipt, is a prefix of the current one. A proven other root rejects the line, and a missing proof fails the run. A checkpoint that is larger
than the current one causes a new challenge, and is rejected if it is still larger.

The first version let every queued check wait for its own timeout after one had failed. The first failure now ends them all.

| Option | Why not |
|---|---|
| Check only the checkpoints of ended epochs. | A fork within the current epoch would be paid. |
| Compare each leaf with the hash tiles. | It needs 8 KiB for each 256 entries of the log that have a receipt, from the budget that audits use. |

**Cost.** One consistency proof for each distinct checkpoint of the accepted payouts, 32 at a time. `--allow-without-quorum` skips the check if it has no quorum. These times are of three alternating runs each,
on four cores that the cluster also used, on a host with a load of 300 to 600, and with log URLs on the loopback interface. At a round trip of 30 ms, the limit is by calculation about 1,000 checkpoints a second.

| File | 97c0637 | With the proofs and the challenge |
|---|---|---|
| 100,000 receipts of a payout file, 60 checkpoints | 3.3, 2.8 and 4.1 s | 3.4, 3.4 and 5.1 s |
| 4,250 receipts of single calls, 3,418 checkpoints | 1.5, 1.6 and 1.1 s | 3.0, 2.9 and 3.0 s |

**Tests.** `TestReceiptOfForkIsRejected`, `TestFirstPayoutOfForkIsNoEvidence`, `TestFirstMissingProofEndsRun` and `TestReceiptNewerThanRunIsAccepted` in bank.
