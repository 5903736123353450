# Adding a payout file to a monitor compared no earlier payout with it

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as a merchant.

**How it showed.** A monitor had run with `--receipts` alone, and the file had a thief's receipt. With `--expected` added, as the changelog advised, it printed `ok`.

**Cause.** One boolean recorded that the entries had been compared with some file, not under which rule.

**Fix.** Each key stores its rule. Under a stricter one, the monitor forgets that key's position and compares its whole chain again. Version 1 of `keys.json` does not say
which rule it had. For such a key the monitor keeps its position, and once compares each receipt of an earlier entry with the files.

**Options.** Reading every chain again at the upgrade would be exact, but would list everything twice and report each payout that a merchant has since removed from its files.
Assuming that the old rule was the present one would keep the bug for whoever adds the option at the upgrade.

**Cost.** Version 2 of `keys.json`. After a stricter rule the files must cover the key's history. An upgraded monitor reports a receipt whose row has left the payout file. If version 1
state is upgraded and given `--expected-ids` without receipts at once, nothing shows the earlier IDs, so the changelog says to delete `keys.json` then.

**Test.** `TestStricterRuleComparesEarlierEntries`, `TestReleasedStateIsComparedWithAddedPayoutFile` and `TestReleasedStateLoadsWhole` in internal/verify/monitor.
