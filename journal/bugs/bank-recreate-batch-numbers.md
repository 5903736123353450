# A recreated ledger counted its batches from 1 again

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** With four batches booked, a new ledger refused `--last-batch 4` for ever. After the only way out, a reset of the payment system's number, an outdated backup passed the check, and three payouts were paid twice.

**Cause.** Every ledger counted from 1, and `--last-batch` was compared only as a number.

**Fix.** `init --last-batch N` makes the first batch N+1. The import's record holds N, and the index counts batches from the import, so its layout is the same. `accept` refuses a number below N.
An ordinary restore can also give one number to two batches, if the first was backed up but never booked. `--history-hash` reveals that (at first it was [the hash of one file](bank-refusal-batches-share-hash.md)). It is optional, because existing payment systems have stored no hash.
The old steps, with a reset of the number, still paid twice, so `init` now [refuses them](bank-old-recovery-steps-pay-twice.md).

Letting a ledger without batches adopt the first `--last-batch` would need no option. But a backup from just after `init` would then adopt it too, and pay everything again.

**Cost.** The journal has version 2. Version 1 is read, and the next change rewrites its header.

**Tests.** `TestSuccessorKeepsImportAndBatchNumbers`, `TestHashRevealsBackupWithAnotherLastBatch` and `TestLedgerOfVersion1OpensWhole` in bank.
