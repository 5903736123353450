# `cancel --expected` took `I. B. M. Deutschland` and `IBM` for different payees

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the ledger and the monitor.

**How it showed.** The amounts were equal and one payout had no account. The command exited with 3, which permits a fresh ID.

**Cause.** Periods were removed, but spaces still separated the initials.

**Fix.** Names are also compared with consecutive single letters joined.

**Cost.** None.

**Test.** `TestAnotherSpellingOfANameIsNoOtherPayee` in `internal/payoutfile`; its three new pairs failed before the fix.

**Later.** That test went with the comparison of names. No name now proves another payee, which `TestLoggedPayoutPermitsOnlyASafeReissue` checks.
