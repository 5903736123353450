# A flood beside two obstructing parties misses the promised latency

Status: open. Rank 2.

**Found by** the model that added clients that ignore their grants to the liveness simulation.

**How it showed.** Forty such clients send three mempools' worth of envelopes at once, and two parties obstruct the other five. In 7 of 100 schedules, an envelope of a quiet submitter took over 2 s, and the slowest took 2.9 s.
The blocks kept coming. With seven honest parties, the simulation stays under 2 s. We have not tried this case on real processes.

**Cause.** Each party fills its mempool with other envelopes. The two faulty ones acknowledge envelopes and then withhold them, so the voters must fetch those from another party before they can vote.
We have not measured how the 2.9 s divide between those fetches and the faulty leaders' terms.

**Tried.** Room for proposals and for quiet submitters [ended the halt](../large-calls-and-full-mempools.md#the-mempool). Fetching further ahead did not shorten the remainder.

**Test.** `TestFloodBesideObstructingPartiesKeepsPromisedLatency` is an expected failure in the simulation. `TestLivenessBesideClientsThatIgnoreTheirGrants` requires 4 s of the same schedules.
