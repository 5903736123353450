# The monitor called a merchant's own payout unknown

Status: fixed. Rank 2.

**Found by** a model that fixed the same mistake in `custody cancel`.

**How it showed.** A backend signed a beneficiary with a decomposed accent, and the payout file had the same text. `monitor --expected` raised `unknown_payout`.

**Cause.** The reader of payout files normalizes text, and the receipt's message was compared as it was.

**Fix.** Both messages are normalized before they are hashed.

**Cost.** None.

**Test.** `TestOwnPayoutWithDecomposedAccentIsKnown` in cmd/custody.
