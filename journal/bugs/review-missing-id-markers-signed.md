# `payout-NaN` is still signed as a request ID

Status: fixed. Rank 1.

**Found by** a model that reviewed the fix on real processes.

**How it showed.** After the [first fix](leads-placeholder-values-signed.md), `payout-NaN`, `payoutundefined`, `POnull` and `2027-` were signed, and a second equal debt was never paid.

**Cause.** An ID of ten or more characters with the part `NaN` passed for a random token. The markers needed a separator, and a digit excused a bare prefix.

**Fix.** `NaN` is a regular part, `null` and `undefined` count at the end of an ID, and a bare prefix is excused only by a part that looks random. The exceptions keep random IDs from needing the override.

**Test.** `TestMissingValueIsNoIDBankOrPayee` and `TestRandomIDsAreRarelyTakenForMissingValues`.
