# A proxy could hide a change of membership from the monitor

Status: fixed. Rank 2.

**Found by** two models that tested the fixes of `custody setup`.

**How it showed.** With all seven URLs behind one proxy that answered 404 for `/epochs/`, `monitor --once` exited with 0 after a party's key was rotated, and listed no change. It raised `unverified` only when a checkpoint needed the new key.

**Cause.** The monitor takes an unsigned 404 for the absence of a later epoch. [`setup update` no longer does](update-confirmed-by-one-url.md).

**Fix.** Every 30 s the monitor sends the same challenge. Unless five parties confirm the epoch, it needs three parties' signed list of proposals, and searches that for an epoch entry. Parties of `97c0637` answer no challenge but
sign that list, so a proxy gains nothing by withholding `/size/` too. The monitor asks for the proof for 3 s more before it raises `unverified`, which covers a switch that is under way.

The audit had the same mistake: it passed a log of a later epoch on a checkpoint that it had verified with the earlier keys. It now needs that epoch's proof, and verifies the checkpoint again. The bank already compared the log's epoch with its policy's.

Raising the alert only if three parties state a later epoch would miss a proxy that withholds their answers.

**Cost.** Seven more requests in 30 s, and in each single pass. A cluster that signs neither answer raises `unverified`. A pass that fails this check is late by up to 3 s and two of its attempts.

**Test.** `TestMonitorNoticesEpochBehindProxyThatHidesItsProof`, `TestSwitchDuringPassRaisesNoAlert` and the audit's `TestEpochOfLogMustBeProven` failed before the fix. `TestCurrentEpochRaisesNoAlert` has two liars, with and without `/size/`,
and `TestAlertOfHiddenEpochEndsWithItsProof` a running monitor.
