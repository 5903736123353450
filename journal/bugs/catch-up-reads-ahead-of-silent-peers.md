# A catch-up by digest held more envelopes than at the release

Status: fixed. Rank 2.

**Found by** a model that compared the tests with those of 97c0637.

**How it showed.** With two silent peers, the release's test held 1,920 KiB against its limit of 552 KiB. [Its replacement](loosened-replica-tests.md) allows 16 MiB, but only 5 s where the release allowed 15 s.

**Cause.** Without an open range, the mempool queried its whole lookahead while the first blocks waited for the silent peers.

**Fix.** A party that is behind queries beyond `headBytes` only while each peer with an open query has answered recently. Querying only the head cannot pass both tests: 160 MiB in 5 s need 983 KiB in each round trip.

**Cost.** A silent peer limits such a catch-up to the head until its query times out. Ranges, and queries that are open when a peer stops, still reach further than the head.

**Test.** `TestCatchUpFetchesOnlyFinalizedEnvelopesAtTheHead` is the release's test, and failed before the fix. The release's `TestDirectCopiesWithinAGracePeriodCauseNoQueries` is back too, and needed no fix.
