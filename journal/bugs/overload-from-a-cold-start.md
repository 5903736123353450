# Accepted calls take over 2 s when hundreds of clients start with an overload

Status: open. Rank 2.

**Found by** a model, in the [runs of 400 clients](../envelope-gap.md#results) on separate machines.

**How it shows.** The clients start together with 400,000 payouts/s, about twice the capacity. The excess is refused, and the accepted calls have a p99 of 2.5 to 3.3 s. The release is no better.

**Cause.** In a trace, 26 of the 36 sampled envelopes above 2 s were sent in the first three seconds, and their oldest calls had waited 1.4 to 1.6 s in the client. Slow start needs four doublings to reach the capacity.
No party is saturated meanwhile, so a client takes its queue for the backlog of a stall and sends the oldest calls first. Most of the others were old calls that were sent when the overload seemed to have ended.
An envelope then takes 0.7 s more.

**Tried.** Two [rules that refuse later](../stalling-signer.md#when-to-refuse) made it worse. Sending the newest calls first during slow start was not tried: below the capacity it would make the oldest calls later still.

**A fix that was removed.** A client [refused the calls that would be late](../deadline-refusal.md). In the model the worst client's p99 fell from 2.55 to 1.93 s at twice the capacity, and from 3.4 to 1.85 s at 1.5 times.
With a base latency of 800 ms it fell only from 3.1 to 2.5 s. The rule also [refused calls within the promised load](deadline-refuses-after-faults.md), which is worse.

**Tests.** `TestOverloadFromAColdStartKeepsPromisedLatency` and `TestOverloadFromAColdStartBesideSlowCommitsKeepsPromisedLatency` show it.
