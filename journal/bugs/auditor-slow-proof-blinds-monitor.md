# One party's slow proofs kept the monitor from reading any payout

Status: fixed. Rank 1.

**Found by** a model that tested the readers of the public log beside lying parties.

**How it showed.** One party cosigned a checkpoint of size 2^40 and delayed the proofs for it. At 5,000 requests a second the monitor read no entry of any followed key in 90 s, so `unknown_payout` could not fire.

**Cause.** Only that party could prove its checkpoint, and each pass waited 20 s for it. The monitor then asked for heads at a size that was 100,000 entries old. The parties refuse those beyond 65,536 entries, for all keys of the request, and without a head the monitor did nothing.

**Fix.** A proof that only a checkpoint's own servers can supply gets a fifth of the timeout, 1 s by default. Without it the checkpoint stays `unconfirmed`, which the party could always cause by refusing.
A refusal of heads no longer stops the reading, whatever its cause: the monitor scans the last 131,072 entries, which finds the busy keys, and asks again for the other keys alone.
A faulty party can still lengthen each pass by that second.

**Test.** `TestSlowProofOfAnUnconfirmedCheckpointDoesNotSetThePace` and `TestRefusedHeadsHideNoPayout`. The last case of `TestByzantinePartiesCannotHideOrForgeEntry` expected `unverified` without heads. It now expects the hidden entry from the scan, and `unverified` without tiles.
