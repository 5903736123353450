# An avoided party's past delay postponed the hedges against two faulty ones

Status: fixed. Rank 2.

**Found by** a model that ran 2,500 seeds of `TestLivenessBesideSlowDisks`. It was not seen on real processes.

**How it showed.** With seed 2745, an envelope was final after 206 ms, and signed after 2.6 s, beside two parties that withheld shares.

**Cause.** An honest party had once answered after 956 ms, and was then avoided for three times as long. Without sessions its lag stayed at 728 ms.
As soon as both withholders were late, it was the fifth fastest, so the slack rose to 1.1 s. The budget was in debt, so the hedge waited for twice the slack.

**Fix.** A lag is outdated once it has had no sample for 1 s, and over seven sessions have started without that party. It then counts as 0, as at the start, and the next sample replaces it.
The metric keeps the last value, since it is meant to show slow parties. The count of sessions keeps the lags of a client that signs rarely.

**Cost.** None was measured. While a slow honest party is avoided, the slack follows the others.

**Test.** `TestOutdatedLagOfAnAvoidedPartyDelaysNoHedge` had 1,119 ms without the fix.
