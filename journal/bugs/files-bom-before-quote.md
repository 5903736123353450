# An invisible character before a quote put the quotes into the request ID

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. In two concatenated exports, the second byte-order mark made the ID `"payout-1"` with its
quotes. The bank paid it beside `payout-1`.

**Cause.** Only white space was skipped before an opening quote, and invisible characters were removed later.

**Fix.** Padding now includes every character that normalization removes, in CSV and in JSON Lines. An ID with a quote at either end is not signed.

**Options and wrong guesses.** U+202E is no padding, so it is still refused.

**Cost.** A file that was signed with such an ID now reads as the clean ID, so `reconcile` lists the signed one as unexpected.

**Test.** `TestWrappedHeaderAndInvisiblePaddingGiveEqualBytes`, `TestRowThatIsNoWholePayoutIsNotSigned`.
