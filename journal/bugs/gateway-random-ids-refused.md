# The gateway refused random IDs that the release had signed

Status: fixed. Rank 2.

**Found by** the model that [added the check](sign-route-signs-missing-id.md), which recorded it as a cost.

**How it showed.** 6 to 600 in a million base64 IDs of 11 to 21 characters got `invalid_request`, and 1,052 after the prefix `po:`. `AirBnbPayOut-` was signed.

**Cause.** An ID counted as random only if one of its parts had irregular letter case.

**Fix.** From 16 characters on, an ID that ends in a separator counts as random unless it has a [short description as words and numbers](../random-request-ids.md#the-rule-that-we-kept). That file has the rates that remain.
Shorter IDs and counters in base 36 keep their objections, because texts such as `zahlung-` and `payout-nan` are both a possible ID and a missing value.

**Cost.** The check can miss a long prefix of rare words. The first version [missed much more](random-rule-signs-disabled-rows.md).

**Test.** `TestRandomIDThatEndsLikeAMissingValueHasNoObjection` and `TestPrefixWithoutItsNumberIsNoID`.
