# Converted monitor state could hide a payout under a listed ID

Status: fixed. Rank 2.

**Found by** a model that tested the monitor's fixes.

**How it showed.** The monitor of `97c0637` ran with `--expected-ids`, and a thief signed another message under a listed ID, so the platform had no receipt. The upgraded monitor's first run had
`--expected` and `--receipts`, and it exited with 0, as did the next. It is the remaining case of [a rule that was added later](auditor-expected-added-later.md).

**Cause.** State of version 1 records neither the rule nor the IDs that it accepted. The conversion assumes the configured rule, and checks only the entries that have a receipt.

**Tried.** Reading every chain again finds the payout, but reports each one that the merchant has since removed from its files, for every user who upgrades. It was rejected for that.

**Fix.** If `--expected` lists an ID that has no receipt, the monitor reads each converted key's chain again, and compares only such IDs. It saves its position as `recheck_index`, so an interrupted search continues.

**Cost.** One more download of those chains, during which a long one raises `key_lagging`. A listed payout whose receipt the merchant has removed is reported too.

**Test.** `TestReleasedStateReportsListedPayoutWithoutReceipt`, which failed before the fix. It replaces one without a log, which could not follow a chain. State that `97c0637` wrote on a real cluster gave the same result.
