# A saturated near client slows a very distant one

Status: open. Rank 2.

**Found by** the model that [bounded the stated round trips](overstated-round-trip.md), in the queue model. It is the cost of that fix.

**How it shows.** An honest client with a round trip of 400 ms offers 12,000/s, at a capacity of 45,000/s. Another states 1 ms and keeps its submissions open. The honest one gets about 4,400 answers a second, and got all before that fix. At 250 ms it has no refusal.

**Cause.** A party cannot tell a near client that withholds its releases from one that waits in the queue of an overstating client. So it counts the distant client's round trip as queueing, and that is as long as the whole target delay.
To tell them apart, it would have to measure the signers' queue itself. That was not tried.
It would not suffice either, since a full link is a queue that only the clients report. Ignoring a saturated client without deliveries would pass the test, but a client that releases late would have the same effect.

**Test.** `TestDistantClientIsNotRefusedBesideASaturatedNearOne`.
