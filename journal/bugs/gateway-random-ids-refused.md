# The gateway refused random IDs that the release had signed

Status: fixed. Rank 2.

**Found by** the model that [added the check](sign-route-signs-missing-id.md), which recorded it as a cost.

**How it showed.** 6 to 600 in a million base64 IDs of 11 to 21 characters got `invalid_request`, and 1,052 after the prefix `po:`. `AirBnbPayOut-` was signed.

**Cause.** An ID counted as random only if one of its parts had irregular letter case.

**Fix.** An ID counts as random unless it has a [short description as words and numbers](../random-request-ids.md). That file has the rates that remain, also for counters in base 36, which no rule can tell from a marker.

**Cost.** Of 169 sample prefixes and markers, the check finds 147 instead of 162.

**Test.** `TestRandomIDThatEndsLikeAMissingValueHasNoObjection` and `TestPrefixWithoutItsNumberIsNoID`.
