# Two faulty leaders beside slow disks can take over 2 s to replace

Status: open. Rank 2.

**Found by** the model that fixed [leaders that propose nothing](faulty-leaders-beside-slow-disks.md), when it looked for the best remaining attack.

**How it shows.** The leader and its successor send their proposals to three honest parties, cast no vote and never ask for a later term. The table has the simulated p99 in ms of the 10 s from the onset,
at a round trip of 30 ms and with blocks of version 5. The figures before [that fix](../proposals-ahead-of-the-disk.md) are in parentheses. Real processes took 3.8 s with three disks at 200 ms.

| An fsync takes, ms | One slow disk | Three | Five |
|--:|--:|--:|--:|
| 50 | 646 (546) | 1,046 (976) | 1,088 (1,118) |
| 100 | 1,117 (822) | 1,778 (1,880) | 1,878 (1,942) |
| 150 | 1,313 (991) | **2,476** (2,554) | **2,458** (2,778) |
| 200 | 1,736 (1,313) | **3,249** (3,191) | **3,581** (3,652) |

If the faulty parties do ask for later terms, one slow disk at 200 ms gives 2.3 s (2.5 s). They then hide that disk from the timeouts, and honest leaders are replaced too.

**Cause.** The two parties without a proposal suspect the leader at once, but two suspicions could be the faulty parties' own. The other three wait for the notarization, whose timeout must allow for slow disks.

**Options.** Voters could relay their proposals to a peer that suspects the leader, and three equal copies would let it vote. A leader could then send those two another block instead.
To expose that, the early proposal needs a signature that is no vote, and a party must pass on two such signatures as a proof. An honest leader that restarts can produce such a proof too, so it may only end the term.

**Other attacks.** Before building that, I tried more attacks on the same weakness, and prototypes against them. The prototypes ran only in the simulation, with unsigned relays that nobody forged, so they show the most that the design can gain.

- **Relay.** While disks are slow, a voter sends each accepted proposal to its peers. A party that sees two proposals for one view passes both on, and suspects the leader.
- **Room.** A leader with a full pipeline is exempt from the timeout of the proposal. The prototype measures that from the voter's highest certificate, not from its last finalization.
- **No exemption** drops that rule, as a bound. An honest leader whose pipeline fills at the onset of slow disks would then be suspected.

Each cell is the highest p99 in ms with fsyncs of 200 ms, for one slow disk and for three or five. It covers blocks of version 4 and 5, and faulty parties that do and do not ask for later terms, with one seed.

| The two leaders cast no vote, and | Then | Relay | Relay and room | Relay and no exemption |
|---|--:|--:|--:|--:|
| propose as usual | 2,040; 1,484 | 2,148; 1,484 | 2,148; 1,484 | 2,148; 1,484 |
| propose to three honest parties | 2,438; 3,362 | 1,839; 1,484 | 2,449; 1,484 | 2,450; 1,484 |
| send the other two another block | 2,439; 3,362 | 3,061; 1,527 | 3,336; 1,527 | 2,059; 1,527 |
| fill the pipeline with empty blocks | 2,381; 3,572 | 2,551; 3,579 | 2,542; 2,208 | 2,492; 1,888 |

With the code of that time, these and three more attacks reached 1,974 ms with fsyncs of 100 ms, and 2,744 ms with 150 ms. The three were to propose nothing, to censor, and a faulty submitter that omits two voters.
With one disk at 200 ms they reached 2.3 to 2.9 s.

**Fix, from block version 6 on.** The leader signs its early proposals, voters relay them while disks are slow, a full pipeline no longer excuses a censor, and the timeouts follow one party's slow disk within a bound.
With fsyncs of 200 ms, the worst of twelve simulated attacks fell from 3.8 s to 2.2 s, and with 175 ms it is 1.8 s. [The decision](../relayed-proposals.md) has the figures, those of real processes, and the cost.

**Why it is open.** With three or more disks at 200 ms, two leaders that propose only empty blocks still cost 2.06 to 2.17 s, and two that propose nothing 1.93 to 1.98 s. Each is replaced one timeout of the proposal after its fault.
The rest is fsyncs in series: the spool, two `nullify` votes, `notarize`, `finalize` and the store, each behind a running one. Blocks of version 5 keep the old figures except for full pipelines, because the previous release signs no early proposal.

**Holding votes back failed.** A voter on slow disks cast no vote for a chain of small blocks that omits a ready envelope, so that its vote log is idle at the term's end. These were prototypes in the simulation.
Each cell is the worst p99 in ms of 15 attacks and four seeds with fsyncs of 200 ms, and the most term changes. In one seed the faulty parties claim slow disks.

| A voter holds its vote | One slow disk | Two | Three | Five |
|---|--:|--:|--:|--:|
| never, as today | 1,560; 2 | 1,967; 2 | 2,205; 2 | 2,170; 2 |
| only in a term's first slot | 1,618; 2 | 1,967; 2 | 2,116; 2 | 2,080; 2 |
| while three parties state slow disks | 2,348; 5 | 2,568; 5 | 1,925; 2 | 1,975; 2 |

The last rule meets the promise with three or more slow disks. But with fewer it replaced honest leaders, and missed the promise where today's code keeps it. The other misses it still, so neither was kept.

**Test.** `TestLeaderAttacksBesideSlowDisksKeepPromisedLatency` requires the promise, and `TestFaultyLeadersBesideSlowDisks` runs real processes. `TestCensorsBesideSlowDisksKeepPromisedLatency` is the expected failure for version 6,
and `TestSelectiveProposalsBesideSlowDisksKeepPromisedLatency` that for the earlier versions.
