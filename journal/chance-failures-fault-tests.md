# Chance failures of the fault tests

## Problem

Two CI runs in a row failed in tests that had passed several times. A pass therefore says little, and the distance from each limit says more.
A model read every test in `test/faults`, `history`, `startup`, `largelog`, `membership`, `upgrade` and `schedule`, with their helpers, and listed the outcomes that depend on timing or chance.
`TestReleaseGatewayKeepsFairShare` is [a separate decision](fair-share-feedback.md).

## Method

An overlay of `cluster.WaitUntil` logged the duration and the number of attempts of every wait, and of each cluster's start and stop. All runs had the full suite's settings and six cores of a busy virtual machine.
The slots give a cluster under load four cores. No run had an idle machine, or 32 cores.

| Column | Clusters under load on the six cores | Temporary files | Load average of the machine |
|---|---|---|---|
| busy | 2 to 6. One run of all of `test/faults` had only AVX2. | in memory | 140 to 560 |
| starved | 7, in one unfinished run of `test/faults` | on a saturated disk | up to 1,000, with a quarter of the CPU time stolen |

## What changed

| Rank | Test | Finding | Change |
|---|---|---|---|
| 1 | `TestClientsThatStartTogetherBecomeReadyAndSign` | It failed 4 of 4 runs beside two loaded clusters, which passed. Its clients have the lowest priority, and 9 s for a call. Alone it passed 10 of 10, and the slowest call of five runs took 2.8 s. | `.ci/run` runs it alone. The test is unchanged. |
| 2 | `forge-recovery-data` | The wipe repeats until the faulty party has altered an envelope. The first round sufficed in only 8 of 21 runs, since the whole history is one range, and one of six peers gets it. | The second round adds 4 MiB of history. 13 of 18 later rounds then sufficed, and no run needed more than four. This is likely, and not forced. |
| 3 | `stalled-leader-disks` | It required a new leader while fsyncs take 3 s. A leader [proposes ahead of its disk](proposals-ahead-of-the-disk.md) until a queue is full, which depends on the block rate. One starved run waited for 77 s. | The disks stall completely after the unchanged 3 s. The wait took at most 24 s in 21 busy runs. |
| 4 | `TestStoreIsServedOnlyWhileKeyIsPending`, `TestSwitchWaitsUntilJoinerHasLog` | They ended while signers were retiring. The cleanup takes the exit code of one that it catches still running for an unclean shutdown. | Both require the retirement first. |
| 5 | `TestRefreshWithByzantinePair` | It listened again on ports that it had just closed. A concurrent fork holds them until its exec. | It waits until they are free. |
| 6 | `gateway-killed` | It cut links after a receipt, which needs only five connections. An envelope for a party that was not yet connected would never be logged. | It waits for all seven. |
| 7 | each fault test with a proxy or a launcher | The build of that program counted towards the 120 s of the cluster's start. | It precedes the start. |

Ranks 4 to 7 were found by reading, and never failed in a run. Each changed test then passed at least 20 busy runs.

**A wrong guess.** We first gave the starting clients the normal priority. That was worse: 0, 5 and 9 of 40 clients succeeded, against 23 to 37 at the lowest one.
We infer that they [starve the packet emulator](many-connections.md) even with 40 clients.

## Margins that stay

Each figure is the worst one seen. A dash means that no run has that figure.

| Test | Value | Limit | Busy | Starved | What bounds it |
|---|---|--:|--:|--:|---|
| all | start of a cluster, s | 120 | 24 | **over 120** | The setup's fsyncs took up to 104 s on the saturated disk. |
| all | stop of a cluster, s | 15 | 2.2 | 5.5 | |
| `TestOldEntries` | first held chunk, s | 120 | 58 | – | The archiver's backoff, and seven uploads of a segment. |
| `TestOldEntries` | a step with one batch of old retries, s | 9 for the batch | 3.7 | – | |
| `pause-changing-pair` | three term changes, s | 120 | 3.3 | 67 | Starved hosts raise the leader timeout above the pauses. |
| `stall-in-every-role` | blame for withheld shares, s | 120 | 25 | – | A penalty from an earlier scenario lasts at most 60 s. |
| `send-small-order-commitments` | blame, s | 120 | 7 | – | The preceding scenario excludes the party for 15 s. |
| `limited-wiped-disk` | rejoin, s | 120 | 16 | 47 | The history divided by the spare bandwidth. Its [earlier failure](bugs/hedges-prolong-catch-up.md) is fixed. |
| `restart-beside-throttling` | rejoin, s | 15 | 4.8 | – | A run of the whole suite on the saturated disk had 10.3. |
| `lost-quorum` | growth of a process, MiB | 512 | 221 | – | |
| `starved-hosts`, `slow-disks-*` | term changes | 7 | 0 | 1 | |
| `obstruct-transfers` | delayed responses in a round with the backlog | at least 1 in about ten rounds | 3 | – | All 8 logged rounds had 3 to 8. The backlog has 16 ranges for six peers. |
| `TestLongHistory` | repeated syncs | 10 | 0 | – | |
| `TestRefreshWithByzantinePair` | next epoch, s | 120 | 59 | – | See below. |
| loads of `test/membership` | worst window, s | 9, the timeout of a call | 5.0 | – | |
| loads of `test/upgrade` that allow no miss | worst window, s | 9 | **over 9** | – | See below. |
| `TestRollingUpgrade` | a party is complete, s | 120 | 49 | – | |
| `TestChangesUnderFaults` | kills until the switch | none; they end at 40 | 40 | – | |

**The refresh beside two faulty parties** takes 21 s, and 16 s more for each of these delays. A faulty party's acknowledgement becomes obsolete before it has spread, and its proxy alters it once it is a second old.
The honest parties keep asking that party for it, one query at a time, so its next acknowledgement is old too by its turn. Both expire, and the next copy passes. So we expect at most one such delay in each of the two ceremonies.
Only the faulty parties' own messages wait.

**`TestRollingUpgrade` failed one of three runs.** 227 of 65,206 calls had no answer within 9 s, and none had a wrong one. That run had only AVX2, and shared its six cores with another upgrade test,
the tests of `test/membership` and a run of the whole suite. It took 654 s. The same build alone on those cores took 203 s, with a worst window of 1.2 s. An earlier build beside one other loaded cluster had 3.3 s.
We infer that the hosts lacked CPU time, and did not examine the replicas' logs. The test and the system are unchanged, so a load that allows no miss can still fail on a machine that is this slow.

**The signer that got a SIGTERM** in `TestChangesUnderFaults` is unexplained. No test in these packages sends that signal by process ID: `devnet.Process` uses the handle of `os.Process`, which is a pidfd on Linux.
So a reused ID in these tests is not the cause. It did not recur.

## Three tests of the release that are gone, and one that is looser

The model that judged these wrote none of the changes. It read the tests, and restored none.

| Test of 9c60989 | Successor | Verdict |
|---|---|---|
| `TestStarvedHostsKeepPromisedLatency` | `TestSlowQuorumKeepsItsLeader` | Stricter. The release's test was an expected failure, so it *required* a p99 of at least 2 s, and had no upper limit. The successor has 4 s, and 2 s for stops of 500 ms. It observes 10 s of eight seeds instead of 15 s of three. |
| `TestFalseClaimsOfLatenessDoNotPenalizeAnHonestSubmitter` | `TestLateFifthAcknowledgementIsPenalizedOnlyWithAClaim` | Stricter. The scenario and the firm assertion are the same, and the expected failure became the exact set of proposers. The behaviour itself is [unchanged](bugs/honest-submitter-penalized.md). |
| `TestSlowStreamsBesideFalseCosignaturesDelayAnotherSubmitterBriefly` | `…ByAtMostTheLag` | Stricter. The scenario is the same, and its firm limit fell from 2 s to 537 ms. The lower limit of the expected failure is [still missed](bugs/false-cosignatures-prolong-lag.md). |
| `TestPartyWithHighMarginDoesNotCountStoppedLeader` | `TestBrieflyPausedLeadersDoNotCountTowardsMargin` | It set and read `countedUntil`, which no longer exists. The successor asserts the consequence, that stopped leaders raise no margin. It does not start from a raised margin. |

## A race that this reading missed

`TestStolenKeyProcedurePaysEachPrivateDebtOnce` then failed in a full run. Its fixture returned a new submitter's gateway without waiting for it, and `custody cancel` does not repeat a call to a gateway that is still starting.
A wrapper that starts each gateway 3 s late reproduced the same failure at the same step. The fixture now waits for a definitive answer to a lookup, and the test passes with that wrapper. No assertion or limit changed.
