# One proxy could confirm an ended epoch for five parties

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of `custody setup`.

**How it showed.** Behind a proxy that answered 404 for `/epochs/`, `setup update --policy` exited with 0 and kept a retired key.

**Cause.** [The earlier fix](operator-update-without-answer.md) counted a URL that served any checkpoint and a 404. Nothing bound that to a party or to the present.

**Fix.** The signed answer to `/size/<challenge>` covers the party's epoch, and only five such answers confirm one.

**Cost.** The command succeeds only against an upgraded cluster. A tester confirmed that, and the upgrade steps say it. Accepting a 404 for `/size/` would let a proxy hide epochs again.

**Test.** `TestProxyThatHidesEpochProofsConfirmsNothing`, which failed before the fix. `TestLatestPolicyNeedsAnswersOfFiveParties` expects the new path in an error message.
