# A return was recorded for the newer of two payouts with one end-to-end ID

Status: fixed. Rank 1.

**Found by** a model that read the index and then ran a ledger with a batch of 600 payouts.

**How it showed.** January's and February's rent shared an `end_to_end_id`, and January's came back. `bank return --file` returned February's, whose replacement was then paid.

**Cause.** The index kept one location for each key in each run, and a lookup stopped at the newest run. So the key for the first payout with an ID gave the first of that run only. The tests had ledgers so small that all runs merged.

**Fix.** The index keeps every location of a key, and the two keys for the first and the last payout are gone. A return is compared with all payouts of its account and amount: see [the design](../bank-returns.md). The index has version 4, is rebuilt once, and takes 48 bytes for a payout instead of 24.

**Test.** `TestSharedEndToEndIDIsFoundInEachRun` and the seeded `TestLedgerIndexAgreesWithModel` in bank.
