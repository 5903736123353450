# A party that claims not to vote has no transfer limit at a server that only it asks

Status: open. Rank 2.

**Found by** a model that compared the tests with their earlier versions. This is what remains of [a fixed bug](unlimited-transfer-to-liars.md), whose first test still fails.

**How it shows.** An honest party is unavailable, and two faulty ones say that they do not vote. At a server that has answered neither of the other two in the last second, one liar has no limit. The same holds for a liar that says it votes, while the other liar and an honest party are unavailable. Neither was measured on real processes.

**Cause.** The server sees the same as when the liar is honest, the other two are down, and no payout is signed until it has caught up.

**Options.** The limit of the fixed bug for a sole requester too would slow the return of an honest party beside two failed ones, which is the case that the exemption exists for. We changed nothing.

**Test.** `TestSoleRequesterThatClaimsNotToVoteStaysWithinTheBudget` is the first test of the fixed bug, as an expected failure.
