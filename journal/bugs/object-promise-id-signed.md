# The ID `payout-[object Promise]` was signed

Status: fixed. Rank 2.

**Found by** a model that tested the check for missing values on the real programs.

**How it showed.** A JavaScript backend omitted an `await`. Each payout got that ID, so a second debt with equal fields counted as a retry.

**Cause.** The check knew only `[object Object]`.

**Fix.** It objects to that form with any class name. No alphabet of random IDs has brackets and a space.

**Cost.** None.

**Test.** `TestMissingValueIsNoIDBankOrPayee` fails without the fix.
