# Two faulty leaders beside slow disks can take over 2 s to replace

Status: open. Rank 2.

**Found by** the model that fixed [leaders that propose nothing](faulty-leaders-beside-slow-disks.md), when it looked for the best remaining attack.

**How it shows.** The leader and its successor send their proposals to three honest parties, cast no vote and never ask for a later term. The table has the simulated p99 in ms of the 10 s from the onset,
at a round trip of 30 ms and with blocks of version 5. The figures before [that fix](../proposals-ahead-of-the-disk.md) are in parentheses. It was not run on real processes.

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

| The two leaders cast no vote, and | Now | Relay | Relay and room | Relay and no exemption |
|---|--:|--:|--:|--:|
| propose as usual | 2,040; 1,484 | 2,148; 1,484 | 2,148; 1,484 | 2,148; 1,484 |
| propose to three honest parties | 2,438; 3,362 | 1,839; 1,484 | 2,449; 1,484 | 2,450; 1,484 |
| send the other two another block | 2,439; 3,362 | 3,061; 1,527 | 3,336; 1,527 | 2,059; 1,527 |
| fill the pipeline with empty blocks | 2,381; 3,572 | 2,551; 3,579 | 2,542; 2,208 | 2,492; 1,888 |

With today's code, these and three more attacks reached 1,974 ms with fsyncs of 100 ms, and 2,744 ms with 150 ms. The three were to propose nothing, to censor, and a faulty submitter that omits two voters.
With one disk at 200 ms they reached 2.3 to 2.9 s.

**Why it is open.** The relay removes the attack that gave this file its name, and would let its test pass. But the faulty leaders would only choose the last row, so the promise would gain nothing for a new signature and a new message.
Two leaders that merely propose nothing already cost 1.7 to 1.8 s, because each term change waits for an fsync. So an attack needs only one more wait for a disk.

One slow disk has a cause of its own. The faulty parties report fast disks and cast no vote, so no timeout allows for the slow one, and the term rises by 6 to 11 until the margin has backed off.
If the timeouts followed the report of one slow party, a faulty party could raise them.

**Test.** `TestSelectiveProposalsBesideSlowDisksKeepPromisedLatency` requires the promise with one disk at 200 ms and with three at 100 ms. It is an expected failure with three at 200 ms.
`TestFullPipelinesBesideSlowDisksKeepPromisedLatency` does the same for the last row, with three disks.
