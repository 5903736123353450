# A proxy can hide a change of membership from the monitor

Status: open. Rank 2.

**Found by** two models that tested the fixes of `custody setup`.

**How it showed.** With all seven URLs behind one proxy that answered 404 for `/epochs/`, `monitor --once` exited with 0 after a party's key was rotated, and listed no change. It raised `unverified` only when a checkpoint needed the new key.

**Cause.** The monitor takes an unsigned 404 for the absence of a later epoch. [`setup update` no longer does](update-confirmed-by-one-url.md).

**Left to try.** Send the same challenge, and raise `unverified` unless five parties confirm the epoch. It must not alert while a switch is under way, nor against a cluster of `97c0637`, which has no `/size/` and which
monitors are upgraded before. Nothing was built, for lack of time to test that.

**Test.** `TestMonitorNoticesEpochBehindProxyThatHidesItsProof` is expected to fail.
