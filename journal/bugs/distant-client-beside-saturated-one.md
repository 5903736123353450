
**Fix.** A party ends a submission's queueing delay at its own last answer, plus the delay of the client's pings ([the rule](../stalling-signer.md)). The stated round trip is then no part of that delay, and a withheld release saturates nobody.
I had expected a near client that truly overloads, or that leaves a job open, to win still. In the model neither causes a refusal at 400 ms. The open job raises the distant client's p99 from 500 to 800 ms. Real processes were not run at that distance.

**Tests.** `TestDistantClientIsNotRefusedBesideASaturatedNearOne`, which was expected to fail, and `TestDistantClientIsNotRefusedBesideAnOverloadWithAnUnderstatedRoundTrip`.
