# Without `--expected`, a matching receipt could leave its alert

Status: fixed. Rank 2.

**Found by** a model that read the monitor's code.

**How it showed.** An own payout with a decomposed accent had a row but no receipt, and raised `unknown_payout`. A later run with only `--receipts` had the receipt, and still exited with 1.

**Cause.** The [saved hash of the row](monitor-rule-change-clears-theft.md) is that of the normalized message, but receipts were normalized only with `--expected`.

**Fix.** They always are.

**Cost.** `--receipts` alone parses each message once more.

**Test.** `TestLateReceiptIsNormalizedWithoutAPayoutFile` in `cmd/custody` failed before the fix.
