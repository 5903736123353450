# Converted monitor state can hide a payout under a listed ID

Status: open. Rank 2.

**Found by** a model that tested the monitor's fixes.

**How it showed.** The monitor of `97c0637` ran with `--expected-ids`, and a thief signed another message under a listed ID, so the platform had no receipt. The upgraded monitor's first run had
`--expected` and `--receipts`, and it exited with 0, as did the next. It is the remaining case of [a rule that was added later](auditor-expected-added-later.md).

**Cause.** State of version 1 records neither the rule nor the IDs that it accepted. The conversion assumes the configured rule, and checks only the entries that have a receipt.

**Tried.** Reading every chain again finds the payout, but reports each one that the merchant has since removed from its files, for every user who upgrades. It was rejected for that.

**Left to try.** Read the chain again, and compare only the entries whose ID is in `--expected` and has no receipt. There was no time to write and test that.
Until then the upgrade step says to delete `keys.json`, which finds the payout.

**Test.** `TestReleasedStateReportsListedPayoutWithoutReceipt` is expected to fail.
