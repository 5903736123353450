# A proposal's submission failed without naming the wrong clock

Status: fixed. Rank 3.

**Found by** a model that tested the fixes, as a lead.

**How it showed.** With a clock beyond the [tolerated offset](operator-slow-clock-blocks-revocation.md), the command timed out and listed the parties' refusals of a `not_after`, which its user never sets.

**Cause.** Nothing said that this field comes from the local clock.

**Fix.** After such a refusal the error gives the local time, and says to check the clock.

**Cost.** None.

**Test.** `TestRefusedLifetimeNamesTheClock` in `internal/operator/submit`.
