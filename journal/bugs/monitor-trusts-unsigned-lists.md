# A proxy could hide a payout or a change from a monitor

Status: fixed. Rank 1.

**Found by** the model that [reviewed the speed work](../review-speed-work.md), with a proxy in front of seven real parties.

**How it showed.** The proxy dropped a freeze from each party's list of proposals, and the monitor reported no change and no alert. A lowered head hides a payout of a single key in the same way.

**Cause.** The monitor trusted three equal answers, none of which had a signature.

**Fix.** The monitor's position advances only by what three parties have signed, or what a scan has proven. The part of a proposal list after `from` is now signed in place of the whole list, whose signature
the party used to compute and discard. The fourth version signs its whole list, which is accepted. It signs no heads, so the monitor then scans the log from the unsigned head on: the key's chain proves the earlier entries.

**Cost.** A key with new entries takes one signature at each party in each pass. An idle key takes one in 5 s, and the passes between ask for unsigned heads, which can only trigger a signed request.
So a proxy can delay the report of a payout by 5 s, and 10,000 idle monitors ask each party for 2,000 signatures a second instead of 10,000. That is computed, not measured.
Against the fourth version a monitor downloads all new entries. A new monitor of a long idle key downloads all entries since that key's last one, and lists nothing until then.

**Test.** `TestUnsignedHeadsHideNoPayout`, `TestProxyHidesNoChange` and `TestIdleKeyNeedsOneSignaturePerConfirmationInterval`.
