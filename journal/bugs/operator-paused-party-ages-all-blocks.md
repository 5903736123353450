# One silent party added 3 s to every party's block age

Status: fixed. Rank 2.

**Found by** a model that tested the operator's tools.

**How it showed.** With one replica paused, `custody status` showed a `BLOCK AGE` of 3.1 to 3.4 s for the six healthy parties, which suggests an outage of all.

**Cause.** The command read the clock only after it had waited 3 s for the silent party.

**Fix.** Each age is computed from the time of that party's answer. That costs nothing.

**Test.** `TestSilentPartyDoesNotAgeOtherBlocks`.
