# Under version 5, a proxy could hide a UUID's request from a bank

Status: fixed. Rank 1.

**Found by** a model, as the remainder of [an earlier fix](auditor-lookup-false-cancellation.md). It was reproduced only against simulated parties, since it needs a log from version 4.

**How it showed.** A proxy in front of all parties answered the lookup of a logged UUID with the authentic entry of another spelling. The ledger's lookup then reported that the request is not logged, so a paid member of a family could go unnoticed.

**Cause.** Parties of the fifth version do not sign which spelling is logged, so the lookup required that signature only from block version 6 on.

**Fix.** Upgraded parties sign it under any rules, so the signature is now always required, with one exception. If the log has no request from before version 5, and the proven entry is not older either, no second spelling can exist.
That keeps a bank running beside old parties unless the cluster has run version 4. A scan of the old entries for each lookup, or a set of all old UUIDs in memory, would have cost more than waiting for three upgrades.

**Cost.** With such old entries, a ledger that has imported a UUID in another spelling can stop until three parties are upgraded.

**Test.** `TestOldCancellationDoesNotStandForAnotherSpelling` and `TestUnsignedSpellingCountsOnlyIfNoOtherCanBeLogged`.
