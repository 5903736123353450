# With a full `$TMPDIR`, the monitor called a merchant's own payouts unknown

Status: fixed. Rank 2.

**Found by** a model that tested the bank, the monitor and the audit.

**How it showed.** The file system of `$TMPDIR` filled up under `monitor --expected`. A payout that both of the merchant's files had raised `unknown_payout`. A monitor that started then listed no entry, not even a thief's.

**Cause.** Each read of the payout file copied its rows to a temporary file. When that failed, entries were compared with the previous version of the file.

**Fix.** The monitor keeps the rows in memory while it reads them.

Keeping entries pending after any failed read was rejected: one invalid line would then suppress `unknown_payout` for every theft. A row that is added to an invalid payout file
stayed unknown until [a later fix](monitor-invalid-row-own-payout-unknown.md).

**Cost.** During a read, the monitor's memory also held the messages of the payout file, [which took too much](monitor-payout-file-memory.md).

**Test.** `TestMonitorReadsPayoutFileWithoutTemporaryDirectory` in cmd/custody failed before the fix.
