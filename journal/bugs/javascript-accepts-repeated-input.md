# The JavaScript verifier accepted a repeated member, key or `--bank`

Status: fixed. Rank 2.

**Found by** a model that tested the verifiers.

**How it showed.** It exited with 0 for three inputs that `custody verify` refuses. Of two `--bank` options the last won. No invalid receipt passed.

**Cause.** It had none of those checks, and relied on counting distinct keys.

**Fix.** It refuses all three.

**Cost.** None.

**Test.** `TestOtherVerifiersRefuseRepeatedMembersKeysAndBanks` failed without the fix.
