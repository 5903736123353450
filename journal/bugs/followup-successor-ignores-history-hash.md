# A successor ledger took any history hash

Status: fixed. Rank 1.

**Found by** a model that looked for variants of the forgotten refusals.

**How it showed.** The `--booked` file lacked the last batch. The successor took the correct hash without a word, and paid that batch again.

**Cause.** The hash chained whole batch files, so a successor could not recompute it, and skipped the comparison.

**Fix.** From the next batch on, the hash has an order-independent digest of all request IDs, which `init` verifies: see [the design](../bank-history-hash.md). A successor without a verified hash refuses to take one. The first new batch of an existing ledger reads all earlier batches once. The script was adapted to pass the hash to its second `accept` and to `init`.

**Test.** `TestSuccessorVerifiesItsImport`, `TestSuccessorWithoutAHashTakesNoneOnTrust` and `TestEarlierBatchKeepsItsHashAndTheNextIsVerifiable` in bank.
