# `custody cancel` advised a fresh ID although the logged payee was unknown

Status: fixed. Rank 1.

**Found by** a model that tested private payouts as a platform and a bank, before their release.

**How it showed.** A private payout of 12.50 was logged, and its row then said 13.00. `custody cancel --expected` exited with 3, and both its message and the manual led to a fresh ID. A bank would have paid the payee 25.50.

**Cause.** After exit code 3 the banks had to refuse the logged payout only if it *named* the same payee. A hash names nobody, so that step never applied.

**Fix.** A logged payout without its instruction is always undecided, so the command exits with 1, and the procedure for that case applies.
The first fix kept exit code 3 and changed only the message and the manual. A script that reissues after 3 would still have paid twice, so it was replaced.

**Cost.** A thief's private payout under a platform's ID needs the banks' refusal before the reissue.

**Test.** `TestPrivatePayoutsArePaidOnceAndReachNoParty` in `test/clients`.
