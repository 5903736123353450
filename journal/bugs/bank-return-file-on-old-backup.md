# A return file on an old backup returned another payout

Status: fixed. Rank 1.

**Found by** a model that tested the bank's commands on real processes.

**How it showed.** January's and February's payouts had one end-to-end ID, account and amount. The ledger was restored to its state after January without anyone noticing, and then read February's return, which lacked the `InstrId`.
It returned January's payout. The recovery later repeated that stored return by its ID, so January's replacement was paid too.

**Cause.** Such a return proves its payout only if no other one fits, and the command did not check that the ledger had all booked batches.

**Fix.** A file with such a return needs `--last-batch` and `--history-hash`, which are checked as for `accept`. A number below one that a run has stated is refused, so that a constant cannot stay in a job (`TestCheckHistoryRefusesAnOutdatedLastBatch`). The marks are not checked, because a recovery may repeat its returns from the file.
A warning in the later error about the rollback was rejected, since nothing would enforce it.

**Cost.** A bank's job for such files needs two more options. Scripts that read such a file must be adapted in the same way, and so were the two tests that do. Copies of six earlier scripts pass with both options added.
A bank that passes the old backup's own last batch, instead of its payment system's, still gets the wrong return. No ledger can detect that.

**Test.** `TestProcedures` (`checkInitiationGoesThroughClusterAndLedger`) requires the refusal without the options, for a later batch, and for another hash.
