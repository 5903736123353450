# A repeated option silently dropped its earlier values

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger.

**How it showed.** `bank init --booked 1.jsonl --booked 2.jsonl`, or two `--paid` files, exited with 0 and imported only the last file. The next overlapping file paid the other payouts again.

**Cause.** The parser lets the last value of a scalar option win. Every command had this, for example `monitor --expected-ids` and `reconcile --submitter`.

**Fix.** One hook refuses a second value for any option that takes one.

**Cost.** A script can no longer override an option by appending it.

**Test.** `TestRepeatedOptionIsRefused` in cmd/custody failed without the fix.
