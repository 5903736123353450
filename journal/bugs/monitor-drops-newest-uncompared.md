# A full list of uncompared payouts dropped the newest ones

Status: fixed. Rank 1.

**Found by** a model that tested [the fix that added the list](monitor-id-acceptance-final.md).

**How it showed.** A new monitor with `--expected` and `--expected-ids` read 100,000 payouts that had only their IDs. The newest was a thief's, and no pass reported it after its row had appeared.

**Cause.** The list dropped what was added first, but a chain is read from its head down. At the conversion of an old state, the first key could also fill the list, and leave no room for newer entries of the others.

**Fix.** Each element has its log index, and the lowest are dropped. The conversion reads a key until the list is full of later entries.

**Cost.** `keys.json` has one more number for each unknown or uncompared payout. The list may have 10% more elements, so that it is sorted only once in 10,000 additions.

**Test.** `TestFullListOfUncomparedPayoutsKeepsTheNewest` fails with the earlier rule. `TestRecheckEndsAtItsLimitUnlessARowLacksItsReceipt` has a new case for a list of older entries.

**Later.** Those tests went with the limit of the list. `TestRowIsComparedAfterAnyNumberOfLaterPayouts` requires that no payout is dropped.
