# A rule for random IDs let disabled rows, totals and missing values be signed

Status: fixed. Rank 1. No release had it.

**Found by** a model that tested 38de4356 on the real programs.

**How it showed.** `custody sign` signed the rows `//INV0001234`, `SUBTOTAL` and `booking-nan`, and the bank paid them. The first was a paid row that had been disabled, so its debt was paid twice.

**Cause.** That commit excused every suspect text without a short description as words and numbers. A comment mark, or a word outside its list, made an ordinary ID look random. Its samples had only prefixes such as `payout-`.

**Fix.** Comment marks, labels and markers have the release's rule again. [The new rule](../random-request-ids.md#the-rule-that-we-kept) judges only a last separator.

**Cost.** Random IDs of under 16 characters have their chance refusals back. So `TestRandomIDThatEndsLikeAMissingValueHasNoObjection` lost its rows for 11 characters and for markers, which demanded the unsafe rule.

**Test.** `TestMarkerBesideARareWordIsNoID` failed for all 17 of its texts.
