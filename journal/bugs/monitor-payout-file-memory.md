# The monitor needed 1.7 GiB for a payout file of a million rows

Status: fixed. Rank 2.

**Found by** a model that tested the monitor.

**How it showed.** With 1,000,000 rows in 107 MB as `--expected`, the monitor's peak resident memory was 1,675 MiB, against 276 MiB at 97c0637. Under a limit of 1 GiB it crashed before it raised an alert.

**Cause.** [Reading without a temporary file](monitor-full-disk-own-payout-unknown.md) kept every message in one growing buffer.

**Fix.** The reader replaces each message with its hash as it parses the row.

**Cost.** The same run takes 462 MiB, which is still more than with a temporary file.

**Test.** `TestMonitorKeepsNoMessagesOfPayoutFile` in cmd/custody failed before the fix.
