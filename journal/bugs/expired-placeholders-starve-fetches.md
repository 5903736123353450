# Retries for expired envelopes keep a holder's new ones from being fetched

Status: fixed. Rank 2.

**Found by** `TestFaults/late-in-every-role`, once in CI: for two minutes, no envelope that only the leader had was ordered.

**How it showed.** In the mempool's simulation, one to three parties get 20 envelopes a second each, and answer no query for 20 s. Ten minutes after they answer again, no new envelope becomes ready.
The same would hold for a ceremony's or a proposal's envelope that only such a party has. In the fault test, an earlier flood of false acknowledgements has the effect of those 20 s.

**Cause.** A holder drops an envelope after its `not_after`, but its peers kept asking for 35 s from the acknowledgement, oldest first. Each "absent" makes the holder overdue, which allows one query at a time.
The retries took all of those, so each new envelope expired before its turn and joined them.

**Wrong guesses.** A dead link of the faulty submitter, and a quota that it shares with the proxies. On four busy cores, four runs of the flood and that scenario passed without the fix, in 13 to 60 s, and four with it, in 34 to 55 s.
Most of that is the wait for the flood's acknowledgements to expire. So only the simulation shows the lasting state.

**Fix.** A peer is no candidate for a pending envelope once the `not_after` in its own acknowledgement has passed, by the same times that would refuse the answer. A liar can exclude only itself.
This covers the envelopes of one holder, of three, and of a proposal.

**Cost.** Seven comparisons for each query.

**Test.** `TestExpiredPlaceholdersDoNotStarveAHoldersLaterEnvelopes` failed without the fix.
