# New payouts fail while a replacement in their batch waits for an archive

Status: fixed. Rank 2.

**Found by** a model that tested the clients.

**How it showed.** With no readable archive, a batch of ten new payouts and the replacement of an archived one got 503 after 9 s. `custody sign` left all rows unsent.

**Cause.** Both the gateway and `custody sign` finished every lookup of a batch before they sent any of its payouts.

**Fix.** The gateway [sends the other payouts at once](../gateway-rounds.md), and ends lookups that delay them after 1.5 s without progress. The script's call now has its ten receipts after 1.5 s. A replacement whose archive needs longer gets `unavailable` in a mixed batch, and succeeds when it is retried alone.
`custody sign` now sends the other rows of a batch after a lookup has failed. They still wait for that one failure, which takes up to 10 s.

**Test.** `TestLookupThatWaitsFailsOnlyItsPayout` in `internal/gateway`, and `TestFailedLookupLeavesOnlyItsRowUnsent` in `internal/payoutfile/signing`.
