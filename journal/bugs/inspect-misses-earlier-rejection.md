# `inspect --policy` predicts success for a proposal that was rejected earlier

Status: open. Rank 2.

**Found by** a model that tested the governance commands.

**How it shows.** A freeze is submitted before its key exists, and is rejected for good. Once the key exists, `inspect --policy` says that it would take effect. `submit` then fails correctly, so nobody takes it for applied.

**Cause.** Rejections are not logged, and `inspect` reads only the public log. That log is the same whether or not the proposal was submitted.

**Options.** Logging rejections would be a new kind of entry for every reader. Asking the replicas would need their client ports, which `inspect` does not need today, and a new query. We built neither.
The replicas' message no longer sends the operator to `inspect` for the cause.

**Test.** `TestInspectReportsAnEarlierRejection` in `test/e2e` is an expected failure.
