# A backup without a confirmed refusal passed the last batch's hash

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it showed.** A backup had an unbooked refusal as batch 2, and a successor booked another under that number. The restored backup passed `--last-batch-sha256`, and paid the refused payout beside its fresh ID.

**Cause.** The option compared one file. Every refusal's batch is empty, and two histories can also end with an equal batch of payouts.

**Fix.** `--history-hash` replaces that unreleased option. The hash chains the number, the file's hash and the refused IDs of the import and of each batch. `accept` and `refuse` print it for each listed batch. It is derived from the journal, so nothing new is stored.

A line in a refusal's batch would reach payment systems as a payout, and would not cover an earlier difference. A file beside each batch would need its own commit.

**Cost.** The payment system reads the hash from standard error or from `GetHistoryHash`, and cannot compute it from the file.

**Tests.** `TestHashRevealsBackupWithAnotherRefusal` in bank, and `TestBankProceduresPayEachDebtOnce` in test/membership.
