# Two parties that claim not to vote have no transfer budget while a third catches up

Status: fixed. Rank 2.

**Found by** a model that [reviewed the catch-up](../review-catch-up.md), by reading.

**How it showed.** While an honest party catches up and two faulty ones say that they do not vote, each of the three is exempt from the budget. The liars can then take two thirds of each server's link until the honest party votes again. It was not measured on real processes.

**Cause.** A requester is exempt while two other parties are unavailable, because nothing is signed without it. To a server the three look alike.

**Fix.** While exactly three parties are unavailable, each gets the rate divided by the number of the other two that got an answer in the last second, and no limit if neither did.
Whichever is honest, the liars together get no more than the budget while it fetches. It gets at least half of the minimum rate from each of four servers, which is 8.4 MB/s.

**Cost.** Three parties that catch up at once get 8.4 MB/s each from congested servers, where their links of 100 Mbit/s carried 10. By calculation, that adds 0.2 to 0.3 s after an absence of 15 s at 12,000 payouts/s,
for which the measured stalls are 2.1 to 3.1 s and the return bound is 3.5 s. I did not measure it.

**Limit.** With four unavailable parties all stay exempt. Two of them are honest and have only three servers, so half of the minimum rate would give 6.3 MB/s, and a restarted pair would miss the bound.
Two liars can copy that pair's behaviour exactly, so no rule gives them less than the pair.

**Other options.** Without any exemption, the honest party would get a ninth of each link, or 5.6 MB/s. A limit by the bytes that a party has missed fails, since the liars can miss as much.
Exempting only one of the three would pick a liar two times in three.

**Test.** `TestPartiesThatClaimNotToVoteStayWithinTheBudget` failed without the fix. Its earlier form had no request of the honest party, and required only some wait. It now requires each party's exact rate.
