# A successor ledger paid a payout that the bank had refused

Status: fixed. Rank 1.

**Found by** a model that left out a manual step of the recovery.

**How it showed.** The bank recovered without repeating its refusals, and passed the correct history hash. The successor paid a refused payout whose debt had been reissued.

**Cause.** A refusal's batch has no lines, and the successor could not check the hash.

**Fix.** `init` imports the refusals with `--refused`, and verifies them against the hash: see [the design](../bank-history-hash.md). Without a hash it needs `--refused` or `--no-refusals`. The original script passes because `init` lacks the hash. An adapted copy passes the hash, and its control also the refusals.

**Test.** `TestSuccessorVerifiesItsImport` in bank, and `TestBankProceduresPayEachDebtOnce` in test/membership.
