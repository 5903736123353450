# Model review of prepared votes, the faster backfill and the catch-up

A model that wrote none of it read the changes to `internal/replica` since d15ddeb against the design pages, and tried to break them. It found no wrong answer and no loss of data. No person has reviewed this.

## Bugs

| Bug | State |
|---|---|
| [Two liars set the leader timeout while an honest peer was briefly silent](bugs/liars-replace-silent-peer-in-sync-delay.md) | fixed |
| [After an outage, a submitter could keep a party from fetching envelopes](bugs/resend-wait-after-outage.md) | fixed |
| [Two peers that trickle their responses delay a returning party by 0.9 s](bugs/trickling-peers-delay-return.md) | fixed |

## Consensus

The code follows the safety argument. Four kinds of message bypass the vote log. The unsigned proposal and the probe have no signature, and the prepared vote and the certificate that starts a term wait for the sequence of the own vote.
A start syncs each spool file before it reads it, so a kill and a later power loss cannot erase an envelope that the party has restored and voted for.
By reading, 9c60989 drops an unsigned proposal for its version, answers a request for scattered records with nothing, and never finds a prepared vote, which needs a block of version 5.

| Simulation | Schedules | Violations |
|---|--:|--:|
| `TestSimulation` and `TestSwitchSimulation`, from seed 1,000,001 | 6,000 each | 0 |
| A local variant: mostly two Byzantine parties, unsigned equivocation, false sync delays and voting flags, an early activation, fsyncs of up to 150 ms, twice as many power losses of many parties, and no wait for absent peers | 12,000 | 0 |

The variant has no wait for the last two reports at all. So the earlier start of that wait cannot cost safety. It only detects fewer rollbacks: a peer that connects over 300 ms after the third may now report too late, and the rolled-back party then resumes and counts as faulty, as documented.

Ten planted bugs tested the disks of the simulation, the hosts and the store. Eight were found at once. The other two now have tests.

| Planted bug | Found by |
|---|---|
| A signed proposal, a prepared vote or a term's certificate leaves before its fsync. | the simulation |
| A vote is cast while the spool syncs, or a restored vote counts as cast. | the simulation, and the hosts' tests of power loss |
| A prepared vote is resent, or is prepared for a block of version 4. The spool does not sync. | the simulation, a directed test, and the hosts' tests |
| The host reports the vote log as durable too early. | Nothing, since no test had blocks of version 5 beside a slow vote log. Seed 4 of `TestPowerLossUnderLoadKeepsVotesEnvelopesAndCosignedEntries` is new. |
| The backfill records its progress without syncing the blocks. | None of four tests of power loss in the store. `TestBlockBackfillSurvivesPowerLossAtEachSync` is new. |

## Joiners

- **Peers that serve from S3, with 50 ms a read.** A party without an archive was complete after 8 s, with 147,000 blocks of which 65,535 were only in the peers' buckets. Killed seven times during the fetches, it had all blocks after 17 s.
  `TestBackfillFromArchivesOfPeersSurvivesKills` keeps the case, and ends with `store check`. The index of 300,000 entries merges too briefly for a kill to meet that, so `TestInterruptedBulkLoadLosesNoPair` closes a small one during its merges.
- **A wrong suspicion.** In the first run I went on killing the party every few seconds, and it never became `complete`. It reported no missing block and no corruption. It had used up its empty blocks, and so needed longer to rejoin than I let it run.
- **A flood of scattered retries beside a joiner, while two parties withhold their cosignatures.** Eight callers sent batches of 500 random old IDs of a million, and got 26,000 correct receipts in 10 s.
  The median of fresh requests rose from 22 to 103 ms, the longest took 366 ms, and none failed. That is one run on four cores without a network delay.
- **A false joiner** makes the parties pace scattered retries at 1,000 chunks a second for as long as it lies. So does a joiner that has stopped. Other envelopes do not wait.
- **Thinned certificates.** By reading, only the server of headers and the blame of a peer use an old block's certificate. Each response keeps its first valid one, and the server continues to the next.
- **The resolver's priority** has a test now, which fails if a finalized envelope waits, and if a pending one does not.

## Left alone

A party that is restored with a prepared vote whose block is over 5 s old finds that block invalid, and suspects the leader at once. That costs one change of term after an outage of the whole cluster.
