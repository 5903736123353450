# Two parties that claim not to vote have no transfer budget while a third catches up

Status: open. Rank 2.

**Found by** a model that [reviewed the catch-up](../review-catch-up.md), by reading.

**How it shows.** While an honest party catches up and two faulty ones say that they do not vote, each of the three is exempt from the budget. The liars can then take two thirds of each server's link until the honest party votes again. It was not measured on real processes.

**Cause.** A requester is exempt while two other parties are unavailable, because nothing is signed without it. To a server the three look alike.

**Options.** Without the exemption, the three would share the minimum rate, which is a third of the link, so the honest party would get a ninth instead of a third. A limit by the bytes that a party has missed fails too, since a liar can claim an empty disk.
Exempting only one of the three would pick a liar two times in three. So the honest party is better off as it is, and I changed nothing.

**Test.** `TestPartiesThatClaimNotToVoteStayWithinTheBudget` is an expected failure.
