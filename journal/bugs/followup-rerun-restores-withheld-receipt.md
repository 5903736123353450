# Repeating `custody sign` restores a withheld receipt

Status: fixed. Rank 1.

**Found by** a model that tested real processes.

**How it showed.** A user deleted a wrong receipt from the output, signed a replacement, and repeated the first command for another row. The wrong receipt was back, and the bank paid it instead of the correction.

**Cause.** Nothing recorded that a receipt was withheld. A missing line cannot mean that, because an interrupted run lacks lines too.

**Fix.** `custody withhold` moves the receipt to `withheld-receipts/` beside the output, and `--release` returns it. `sign` omits and names such a row, and refuses another payout under its ID.

An option of `sign` would have needed the gateway, and would be lost when the earlier command is repeated. A list for each output would miss a job that puts a time into the output's name. A list of bare IDs would accept a typing error, and would leave `reconcile` without the receipt. So the record is the receipt itself, and covers the directory.

The script that showed the bug deleted the line by hand. A copy that runs the guide's new step passes.

**Test.** `TestWithheldReceiptStaysOutOfEveryRepeatedRun`, `TestWithheldReceiptHidesNoOtherPayout` and `TestUnreadableWithheldReceiptStopsTheRun`.
