# Ordinary request IDs refused a whole file

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of payout files.

**How it showed.** 2 of 500,000 nanoids, 11 of 500,000 codes such as `P-NAN-Y8N4G3`, and every ID such as `payout:total-wine:2027-01-08` were refused as damaged, and no option accepted them.

**Cause.** The new checks of request IDs matched a short marker or a label in any part of an ID, and had no override.

**Fix.** Random base64 text of ten characters or more is exempt from comment marks and short markers. `NAN` counts only at the end, `nan` not before a word, and a label
must be a whole word. No pattern is exact, so `--accept-value` overrides the check for one ID or account. Matching control totals were rejected as the override:
they match for `payout-None` too.

**Cost.** One option. A random ID that is disabled with `--` passes. `None` and `null` between separators are still refused in a random ID, by estimate in one of 30 million nanoids.

**Test.** `TestUnusualIdentifierIsSigned` and `TestAcceptedValueOverridesOnlyItsOwnRefusal`.
