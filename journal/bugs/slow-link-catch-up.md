# On a slow link, a catch-up fetches large messages twice

Status: fixed. Rank 2.

**Found by** the model that [measured the window for catching up](../catch-up-window.md#large-ranges-on-a-slow-link). It was first listed with [another cause](distance-counts-as-congestion.md).

**How it shows.** On 12 Mbit/s, 30,000 messages of 300 bytes take 14 to 27 s, where the link needs 6.9 s. In the test, a pair has missed 3.2 MB. Signing resumes after 5.6 to 7.8 s, where a second and the spare bandwidth add up to 3.9 s.
9c60989 needs 8.1 to 8.9 s. Payouts on 100 Mbit/s do not show it.

**Cause.** Two mechanisms request the same envelopes again. A range is hedged when its peer seems silent, and the mempool fetches an envelope by its digest once its range has been open for 1.5 s. On this link, honest responses cause both.

**Attempts.** Those with the packet emulator are in the [journal](../catch-up-window.md#large-ranges-on-a-slow-link). These are single runs of the test on two cores. Its two pairs miss about 10 MB in all.

| Change | Stall, s | Fetched in ranges, MB | Fetched by digest, MB |
|---|--:|--:|--:|
| none | 5.6 | 19.0 | 15.4 |
| a silence timeout of 1 s | 6.6 | 15.0 | 14.3 |
| at least 5 s before a fetch by digest | 7.0 | 18.6 | 7.9 |
| both | 5.3 | 13.1 | 12.0 |

None reached the limit, and each would delay the replacement of a failed peer on the reference network. So none was kept.

**Fix.** No envelope has two open requests. A range is fetched by digest only after the transfer service has returned it, a reconnection repeats no query, and pending envelopes are left to the clients that resend them.
A party now fetches 3.2 MB, and signing resumes after [about 3.6 s](../returning-parties.md). The cost is that an envelope which no client resends is fetched up to two grace periods later.

**Test.** `BenchmarkPairThatReturnsOnLimitedLinksCatchesUpAtTheirSpeed` has the same limit as before, which is about 0.5 s above what the link allows. It passed ten runs of ten on four cores of a busy host, with 3.55 to 3.79 s. With three such tests on those cores at once, most runs fail.
`TestRangeIsFetchedByDigestOnlyAfterItsReturn`, `TestRangeOmitsQueriedEnvelopes` and
`TestResentEnvelopesAreNotFetched` count the requests in virtual time.
