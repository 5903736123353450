# With a clock 8 to 13 s slow, a submitter could sign but not revoke itself

Status: fixed. Rank 2.

**Found by** a model that tested the core.

**How it showed.** `revoke-self` timed out after 60 s, and the key still signed.

**Cause.** Parties require 7.5 s of remaining lifetime for a proposal's envelope, and the command always gave it 15 s by the local clock.

**Fix.** After a refusal the command alternates between 15 s and 25 s. No single lifetime suits both 13 s slow and 13 s fast, because the maximum is 30 s.

**Cost.** A slow clock costs one retry of 100 ms.

**Test.** `TestSubmitToleratesClockOffset` in `internal/operator/submit`.
