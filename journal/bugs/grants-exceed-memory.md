# In a stall, a party granted more than it had room for

Status: fixed. Rank 2.

**Found by** a model, in the trace of a stall of 2.5 s at 100,000 payouts/s from 400 clients.

**How it showed.** The grants added up to 378,000 credits. One party answered 19,239 envelopes with `busy` and refused 22,129 jobs. The clients repeated both, each time with new nonces, and single envelopes took up to 8 s.

**Cause.** Slow start multiplied twice the throughput by over a second, and nothing related the result to the mempool, the open submissions or the signer's open jobs.

**Fix.** Each client's limit has a ceiling, which is its part of 125,000 credits. My first version stopped there, and made an overload worse: a client at its ceiling met no long queue, was not saturated,
and so waited in order as in a stall. Accepted calls took 5.2 to 7.2 s. A client that the ceiling limits is now saturated.

That ended the `busy` answers, but not the refused jobs. The sessions that wait for a paused party keep their part of the budget until their block is final, so their replacements did not fit: 55,000 jobs were refused within 1.5 s of the stall's end.
A job now waits for the budget, within a second budget for such jobs. The other option was a message that aborts a replaced session, which earlier parties would not know.

The case that showed it [still takes 5 to 7 s](../envelope-gap.md#results), most of it for the catch-up and the backlog. I did not count the refused jobs again.

**Cost.** The throughput is at most 125,000 payouts for each latency and gap, so 200,000/s need both together to stay under 0.6 s.

**Tests.** `TestGrantsInAStallFitThePartysMemory`, `TestJobBeyondTheBudgetWaitsWithinABound` and `TestOverloadOfALargeClusterByManyClientsKeepsPromisedLatency`.
