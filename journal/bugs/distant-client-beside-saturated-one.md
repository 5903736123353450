# A saturated near client slows a very distant one

Status: fixed. Rank 2.

**Found by** the model that [bounded the stated round trips](overstated-round-trip.md), in the queue model. It was the cost of that fix.

**How it showed.** An honest client with a round trip of 400 ms offered 12,000/s, at a capacity of 45,000/s. Another stated 1 ms and kept its submissions open. The honest one got about 4,400 answers a second, and all before that fix. At 250 ms it had no refusal.

**Cause.** A party could not tell a near client that withholds its releases from one that waits in the queue of an overstating client. So it counted the distant client's round trip as queueing.

**Fix.** A party ends a submission's queueing delay at its own last answer, plus the delay of the client's pings ([the rule](../stalling-signer.md)). The stated round trip is then no part of that delay, and a withheld release saturates nobody.
I had expected a near client that truly overloads, or that leaves a job open, to win still. In the model neither causes a refusal at 400 ms. The open job raises the distant client's p99 from 500 to 800 ms. Real processes were not run at that distance.

**Tests.** `TestDistantClientIsNotRefusedBesideASaturatedNearOne`, which was expected to fail, and `TestDistantClientIsNotRefusedBesideAnOverloadWithAnUnderstatedRoundTrip`.
