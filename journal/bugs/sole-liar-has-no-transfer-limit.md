# A party that claims not to vote has no transfer limit at a server that only it asks

Status: deliberate. Rank 2.

**Found by** a model that compared the tests with their earlier versions. This is what remains of [a fixed bug](unlimited-transfer-to-liars.md), whose first test still fails.

**How it shows.** An honest party is unavailable, and two faulty ones say that they do not vote. At a server that has answered neither of the other two in the last second, one liar has no limit. The same holds for a liar that says it votes, while the other liar and an honest party are unavailable. Neither was measured on real processes.

**Cause.** The server sees the same as when the liar is honest, the other two are down, and no payout is signed until it has caught up.

**What was fixed.** The liar that says it votes stayed exempt even while the honest party was fetching, and so could displace it. A requester with exactly two other unavailable parties is now limited as soon as one of those asks the server for anything, whatever it says about itself.

**What stays, and why.** A liar is exempt only while an honest party is unavailable. Four honest parties then run, so no latency is promised. The one promise that holds is the honest party's return bound, and its first request ends the exemption.
With two honest parties away all requesters stay exempt, for the reason in the [earlier bug](unlimited-transfer-to-liars.md).

| Option | Why not |
|---|---|
| No exemption, but the whole rate for each such requester | It costs nothing on 100 Mbit/s. But the fourth-fastest peer is then a returning one, whose own link is full, so the servers see congestion and stay at their floor on any link. |
| An exemption only while no checkpoint is cosigned | Liars that do not vote stop the checkpoints in just these cases, so it removes little. |

**Test.** `TestFaultyRequesterIsLimitedOnceTheHonestPartyFetches` fails without the fix, as a [reviewing model](../review-changed-tests.md) has confirmed. It replaces the expected failure that required a limit for a sole requester.
