# A rule for random IDs let disabled rows, totals and missing values be signed

Status: fixed. Rank 1. No release had it.

**Found by** a model that tested 38de4356 on the real programs.

**How it showed.** `custody sign` signed the rows `//INV0001234`, `SUBTOTAL` and `booking-nan`, and the bank paid them. The first was a paid row that had been disabled, so its debt was paid twice.

**Cause.** That commit excused every suspect text without a short description as words and numbers. A comment mark, or a word outside its list, made an ordinary ID look random. Its samples had only prefixes such as `payout-`.

**Fix.** The rule is reverted. [Two narrower versions](../random-request-ids.md#two-repairs-and-the-revert) still signed prefixes such as `payout-2027-01-M100234-`.

**Cost.** [The chance refusals](gateway-random-ids-refused.md) are back, and `AirBnbPayOut-` is signed again. The reverted rule's test of random IDs went with it.

**Test.** `TestMarkerBesideARareWordIsNoID` has the tester's texts. The first 17 failed with 38de4356, and one of the others with the last repair.
