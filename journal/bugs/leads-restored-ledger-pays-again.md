# A restored ledger paid again unless the optional history hash was passed

Status: fixed. Rank 1.

**Found by** a model that tested a risk that the guide mentioned.

**How it showed.** A backup had another batch 1 than the payment system. With only `--last-batch 1`, the ledger paid a booked payout again, and never paid the other.

**Cause.** An empty hash was not compared.

**Fix.** `accept` and `refuse` need the hash of any last batch above 0, or `--no-history-hash`, which the journal records. A job without either now stops.

**Test.** `TestHistoryHashIsRequired` in bank.
