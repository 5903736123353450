# A backend's own records stopped `reconcile`, `cancel` and the monitor

Status: fixed. Rank 2.

**Found by** a model that followed the guides as a new user would.

**How it showed.** A record without `reference`, which the API permits, or one that the gateway had refused for a mistyped IBAN, made all three commands fail. The first also raised a false `unknown_payout`.

**Cause.** An expected file had to pass the checks of a file that is about to be signed.

**Fix.** In an expected file, JSON Lines may lack `reference`, and a row with a valid ID and an invalid value matters only if that ID is logged and has no valid row.
`reconcile` then reports the new kind `payout_with_invalid_row`, and the monitor calls the payout unknown. `cancel` fails only for that ID.
The kind is not `different_payout`, because a forgotten `--accept-value` has the same effect, and must not read as a theft. The error for an invalid expected file no longer says that "nothing was signed".

**Test.** `TestRefusedRowMattersOnlyIfItsIDIsLogged`, and the JSON Lines in `TestExportIsComparedTogetherWithItsCorrection`.
