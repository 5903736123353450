# The receipt of a lookup made a correct private payout look stolen

Status: fixed. Rank 2.

**Found by** a model that tested private payouts as a platform and a bank, before their release.

**How it showed.** A file had the whole receipt of a payout, and also the one that `custody cancel --key` prints. `reconcile --expected` reported `different_payout` if the lookup's came first, and the monitor raised `unknown_payout` if it came last. The manual answers both with the procedure for a stolen key.

**Cause.** `reconcile` compared only the first receipt of an entry, and the monitor only the last. Before version 4, all receipts of an entry said the same.

**Fix.** A receipt without its instruction counts only if no other receipt of that entry has one.

**Cost.** `reconcile` keeps one difference in memory for each expected payout that has only such a receipt so far.

**Test.** `TestPrivatePayoutsArePaidOnceAndReachNoParty` in `test/clients`.
