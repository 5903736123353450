# `PayOut-` is signed as a request ID

Status: fixed. Rank 1.

**Found by** a model that reviewed the fix on real processes.

**How it showed.** After the [second fix](review-missing-id-markers-signed.md) of missing IDs, `PayOut-` and `eBay-` were signed, which the first had refused.

**Cause.** Their letter case looked random, and that alone excused a bare prefix.

**Fix.** A prefix without a digit is excused only if it is also long enough for a random token. A long prefix of very short words in mixed case, such as `eBayPayOut-`, still looked like one until a [later fix](sign-route-signs-missing-id.md).

**Test.** `TestMissingValueIsNoIDBankOrPayee`.
