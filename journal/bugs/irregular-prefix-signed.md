# A prefix with irregular letter case is signed without its number

Status: open. Rank 2.

**Found by** models that tested the check for missing values on the real programs. `de5420b3` signed every bare prefix.

**How it shows.** A backend formats `AirBnbPayOut-{number}` without the number. The ID is signed, and a later debt with equal fields counts as its retry, and is never paid.
A later tester got `payout-Jan2027-`, `Rent-May27-` and `payoutV2-` signed, whose short word before a digit counts as irregular too.

**Cause.** Irregular letter case is what excuses a random ID that ends in a separator.

**Attempts.** [A rule by description length](../random-request-ids.md) caught that ID, but signed other mistakes, and is reverted. [Two rules that ignore letter case](../random-request-ids.md#rules-that-ignore-letter-case) were worse overall:
refusing every last separator refuses one in 32 Nano IDs, and comparing with earlier IDs misses every prefix that a gateway has not yet seen with a number.

**Test.** `TestPrefixWithIrregularLetterCaseIsNoID` is expected to fail.
