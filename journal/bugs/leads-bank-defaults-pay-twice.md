# Two banks paid one payout with only the required options

Status: fixed. Rank 1.

**Found by** a model that tested a risk that the guide mentioned.

**How it showed.** A new bank omitted `--other-keys`, and its `sole` period overlapped the old one. In a second case, the old bank restored a backup from before it had ended its period.

**Cause.** The comparison was optional, and no batch or hash covered a change of the key list.

**Fix.** A new or longer period needs `--other-keys` or `--no-other-banks`. A list that permits less is committed with an empty batch, which the bank must book, and each history hash covers the list: see [the design](../bank-history-hash.md).

**Test.** `TestNewSolePeriodNeedsOtherListsOrAStatement` and `TestNarrowerKeyListStopsOlderBackups` in bank.
