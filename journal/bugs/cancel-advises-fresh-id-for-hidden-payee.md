# `custody cancel` advised a fresh ID although the logged payee was unknown

Status: fixed. Rank 1.

**Found by** a model that tested private payouts as a platform and a bank, before their release.

**How it showed.** A private payout of 12.50 was logged, and its row then said 13.00. `custody cancel --expected` exited with 3, and both its message and the manual led to a fresh ID. A bank would have paid the payee 25.50.

**Cause.** After exit code 3 the banks had to refuse the logged payout only if it *named* the same payee. A hash names nobody, so that step never applied.

**Fix.** The message and the reissue rules treat a hidden payee as possibly the same one. The exit code stays 3, since it states a proven fact, and never permitted a fresh ID without a look at the payee.

**Cost.** A thief's private payout under a platform's ID needs the banks' refusal before the reissue.

**Test.** `TestPrivatePayoutsArePaidOnceAndReachNoParty` in `test/clients`.
