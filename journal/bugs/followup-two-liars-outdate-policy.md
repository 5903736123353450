# Two parties made a current policy outdated

Status: fixed. Rank 2.

**Found by** a model that looked for further cases of earlier bugs.

**How it showed.** Two parties answered `/epochs/1` with `{}`, and the user passed one of their URLs as `--from`. `bank accept` and `setup update` failed, because "3 parties report epoch 1".

**Cause.** Rejected proofs were counted by request, so a URL that was both a witness and an extra source counted twice.

**Fix.** Only the policy's witnesses count, once each, and the error names them. It costs nothing.

**Test.** `TestTwoPartiesCannotOutdateAPolicy`.
