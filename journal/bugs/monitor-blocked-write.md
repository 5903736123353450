# A blocked fsync withheld every alert of the monitor

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools on real processes.

**How it showed.** With `fdatasync` delayed by 10 minutes, an unknown payout raised no alert within 45 s, and `/readyz` stayed 200.

**Cause.** A pass saved its state before its report, without a timeout.

**Fix.** A write runs in the background, one at a time, and counts as failed after 30 s. The pass then goes on as after any failed write. A volume that also blocks `stat` still stops a monitor that holds evidence, since each pass checks that file.

**Cost.** Alerts are delayed by 30 s at each write that blocks. A last write that takes longer makes the monitor exit with 1.

**Test.** `TestBlockedWriteWithholdsNoAlert` in `internal/verify/monitor` does not end without the timeout.
