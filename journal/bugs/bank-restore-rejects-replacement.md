# After a restore, a valid replacement was never paid

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** A bank recorded a return, and the platform signed a replacement. The bank restored an older backup and repeated the return, as documented. The replacement was then rejected as logged before it.

**Cause.** A repeated return got the present time, and the command could not be given the original one.

**Fix.** `bank return` prints the log size of each return, the bank stores it, and the recovery passes it as `--log-size`. A size above the log's is refused. A bank without the size omits it, and the rejection leads the platform to sign another replacement.

Permitting any replacement that the ledger has not yet rejected would need no option. But a restored ledger has forgotten its rejections, and would pay a member for which the platform has since issued a fresh ID.

**Cost.** The payment system stores one number a return.

**Tests.** `TestRepeatedReturnKeepsItsReplacement` and `TestModel` in bank, and `TestBankProceduresPayEachDebtOnce` in test/membership.
