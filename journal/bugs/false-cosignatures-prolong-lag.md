# A faulty submitter and two liars raise the other submitters' latency

Status: deliberate. Rank 2.

**Found by** a model that reviewed the mempool's wait for late copies.

**How it showed.** A submitter trickles its copies to two honest parties, and two faulty ones claim a larger tree and withhold their real cosignatures. In the simulation at a round trip of 30 ms, another submitter's p99 is 476 ms.
Without the liars the stream gives 172 ms, and no fault gives 97 ms. The promise of 2 s holds.

**Cause.** A party whose copies lag waits for up to seven grace periods instead of fetching, while five peers have cosigned a larger tree, since the quorum then seems not to need it. Two of the five may lie.

**Options.** Verifying those cosignatures does not help: the liars can send true ones to this party and none to the others. Requiring all six peers leaves four honest ones, which are no quorum either, and ends the wait whenever one party is down.
Removing the wait makes a party on a congested link fetch every envelope a second time, and fails `TestLateDirectCopiesCauseNoQueries`, whose 300 ms have [just been restored](loosened-replica-tests.md). I built none of them.

**Why it stays.** The delay is bounded, keeps the promise, and takes three faulty actors, while the wait protects every party on a congested link. A real fix needs peers to report that they lack a quorum
of cosignatures, which is a new message. [Removing early proposals](../early-proposals.md) does not touch the cause.

**Test.** `TestSlowStreamsBesideFalseCosignaturesDelayAnotherSubmitterByAtMostTheLag` replaces the expected failure. It requires the documented bound, 537 ms here, instead of 2 s.
