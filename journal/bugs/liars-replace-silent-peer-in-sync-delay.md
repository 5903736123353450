# Two liars set the leader timeout while an honest peer was briefly silent

Status: fixed. Rank 2.

**Found by** a model that [reviewed consensus](../review-prepared-votes.md), by reading.

**How it showed.** In the simulation, two faulty parties cast no vote and state the highest sync delay, and an honest party pauses for 45 ms once a second, as a retransmission would make it.
The honest leader's timeout reached 8.1 s, five terms ended in 10 s, and the p99 was 507 ms. With true statements the timeout stayed at 97 ms, no term ended, and the p99 was 139 ms.

**Cause.** The sync delay was the fourth-lowest statement of the peers that were not silent. With one of the four honest peers left out, that is a liar's. The leader then stretched its block interval to 250 ms, and the voters replaced it.

**Fix.** A silent peer stays in the list, with the duration of its silence if that exceeds its statement. The same run has a timeout of at most 271 ms, no change of term and a p99 of 139 ms.

**Cost.** If two fast parties stop beside slow disks, the delay rises to that of the slow ones with the silence, and no longer at once. The timeouts grow faster than the silence, and the tests of slow disks pass unchanged.

**Test.** `TestTwoFaultyPartiesCannotRaiseSyncDelayAboveAnHonestSilence`.
