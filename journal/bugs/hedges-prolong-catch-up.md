# Needless hedges could keep a wiped party on a slow link from catching up

Status: fixed. Rank 2.

**Found by** the full test suite, in which `TestFaults/limited-wiped-disk` failed once.

**How it showed.** A wiped party on a link of 12 Mbit/s was still catching up after 120 s, and rejoined as soon as the limit ended. The other five signed meanwhile. A copy of the scenario with an absence of 45 s reproduced it: one party had fetched 101 MB, with 108 hedges, and had not rejoined.

**Cause.** Eight ranges share that link, so an honest response takes up to 3 s. The samples of the latency are capped at 500 ms, so a request was hedged after about 1.5 s while its bytes were arriving. Each duplicate delayed the other responses, until the useful rate was about that of the live load.

**Fix.** If the third-lowest estimate is near that cap, the hedge by age assumes a latency of 2 s. A silent peer is hedged as before. The scenario is unchanged. Seconds until both parties had rejoined, with several clusters on one machine:

| Variant | The scenario | Absence of 15 s | Absence of 45 s |
|---|---|---|---|
| 97c0637 | 27, 38 | | |
| before the fix | 23, 25, one unfinished | 21, 23, 26, 28, 32 | 55, 68, one unfinished |
| the third-lowest age of an open request counts | 16, 22, 24 | | |
| no hedge before three times that age | | 21, 23, 23 | |
| each peer's last response time, uncapped | | 17, 18, 19 | |
| the fix, with 3.3 s | | 14, 15, 18 | |
| the fix | 15, 16, 17, 17, 17, 17 | | 33, 38, 39 |

**Cost.** On a congested link, or at [a long round trip](distance-counts-as-congestion.md), a peer that trickles bytes can hold a request for 6 s instead of at most 3 s.

**Test.** `TestCongestedLinkCausesNoHedgeByAge` in `internal/replica/transfer` failed without the fix.
