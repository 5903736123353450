# Model review of the changed tests, the closed issues and the store's components

A model that wrote none of these changes compared the fault, cluster and simulation tests with those of 9c60989, and read each issue that has left the list of known issues.
Where a test had gone or changed, it ran the earlier one against the new code if that could be expressed. No person has reviewed this.

## What was wrong

| Change | Finding | Result |
|---|---|---|
| `TestRefusedClientRedialsWithIncreasingDelays` was replaced. | It fails against the new code, and a mixed cluster needs what it tests. | [Fixed](bugs/refused-by-release-redials-at-once.md), and the test is back. |
| Returning parties were called deliberate. | The bug's own file says that the misses with random pairs are not inherent. | [Open again](bugs/changing-pairs.md). |
| Its test lost its check of the latency. | The old limit was below the link's floor, so the test was wrong. The replacement had no limit. | It has one that the link allows, as an expected failure. |
| The slow catch-up on 12 Mbit/s was only documented. | Three further changes did not fix it. | [Open](bugs/slow-link-catch-up.md). |
| The known issue of restarts had lost its second case. | Nothing had fixed the 6.0 s for messages that are no payouts. | It is listed again. |
| The test of starting clients only reported a lost readiness. | See below. | It fails again, unless the host lacked CPU time. |
| The SDK's model lost three tests, and the rise of the base latency to 1.6 and 2 s. | They test behaviour, not the deleted estimator, and they pass. | They are in `slow_commits_test.go`. |
| Three tests of that model had a higher limit, a shorter load or a longer pause. | The earlier values pass. | Restored. |
| The tests of false echoes ran without fsync times. | They pass with them. | Restored. |

**Readiness.** With 80 clients on two cores, the log of each failed check showed `1 of 7 parties answer` and the like. In the same seconds, a sleep of 100 ms in that process took up to 1.2 s. So the cause is the host's lowest priority.
With the new rule, 2 of 40 and 24 of 80 clients lost their readiness, each within 2 s of the start of its observation or of such a late sleep.

## What is weaker, for a reason that holds

| Test | Change | Reason |
|---|---|---|
| `TestLoadOfSeveralClientsBelowCapacityIsServedOnASlowCluster` | The limit rose by three envelope gaps. With 30 clients, the earlier one is missed by 60 to 190 ms. | The gap delays the first grants. The test now also requires the earlier limit after the start. |
| `TestWaitersAreBounded` | The stall lasts 6 s instead of 3 s. | More requests are in flight, so the queue fills later. Its bound is the same. |
| reads beside slow commits | They have no upper limit of 200 a second. | The cluster has spare capacity there, and the writes keep their limit. |
| `TestStarvedHostsKeepPromisedLatency` | Its successor allows 4 s, as a firm limit. | Fewer than five hosts run for 77% of the time. Stops of 500 ms must keep 2 s. |
| `TestClientsReplaceThoseOfAFailedHostAtTheirFirstRedial` | It allows one redial. | No replica can know of the failure sooner, and 1.5 s is within the promise. |
| `TestHealthReports` | It uses 4,000 descriptors and 4,100 idle readers. | That is the new minimum, and the readers still exceed it. |

## What is as strict

- `TestInvalidHeaderBlockIsAConnectionError` checks the same code, now where the caller sees it. `TestCongestedLinkCausesNoHedgeByAge` only gained a round trip; its limits are the same.
- The tests of the load share, of the counted leaders, of the contention and of older protocol versions tested mechanisms that are gone.
- The simulation's checker and the list of planted bugs only grew. The power-loss test gained a seed.
- The deleted expected failures for the read-ahead, the checkpoint sessions, the outage's backlog, the sole requester, the slow copies and the false penalty break no promise. Each behaviour still has a firm limit in a test.
- The memory of an HTTP/2 connection is not smaller, but their number is now bounded by what the documented memory covers. That was not run with 20,000 connections.
- The retired keys and the cloned signer need more than the two faulty parties, or count as one of them.

Each of these tests failed when its fix was removed: `TestFaultyRequesterIsLimitedOnceTheHonestPartyFetches`, `TestDistantPeersAreNotTakenForCongestion`, `TestLowestRateFollowsTheEntryRate`,
`TestWindowFillsTheLinkWithABoundedQueue`, `TestFreshSearchReadsOneRunAtAnySize`, and the test of the failover.

## The leader timeout and the waits for fsync

- The final rule of the margin changed no limit or seed of the test that had failed. It deleted one test, together with the rule that it tested. It [misses the promise beside two faulty leaders](bugs/faulty-leaders-beside-slow-disks.md).
- The early return of `Table.Sync` is safe. Only a `Sync` that holds `syncMutex` clears a dirty flag, and it records its error before it releases that mutex, for which the caller waits.
- With slow copies, the highest latency of eight seeds was 496, 405 and 532 ms at round trips of 30, 90 and 120 ms. A false penalty gives one submitter the latency of the [variant without early proposals](early-proposals.md). Both keep the promise.
- The inputs of `TestWindowFollowsQueueingDelayAndNotCommitTime` rose by about a fifth, together with the tolerated time of a commit. The overload tests of the SDK's model kept their limits.

## The store

**Locks.** Storage, the index, the chain, the transfer and the durable files pass under the race detector. The mutexes for blocks and entries each had one calling goroutine, and the tree keeps its own. A comparison of each function before and after the split showed no further lost lock, and no changed order of writes and fsyncs.

**Filters.** The least setting holds 56 million entries, so I scaled the setting down by 1,024, and the index's runs with it. Seven real replicas then had a million entries, 18 times what their filters held, and 16 runs without a filter.
Beside 800 requests a second, 5,000 retries and conflicts of old IDs were all exact, also while one replica was killed and started with another setting. 9c60989 then opened all seven stores, and answered 2,000 more exactly.
It refuses a configuration with the setting, which the [upgrade](../docs/upgrading.md) now says.

**Status.** Above 2,048 files, `complete` can be wrong for 10 s and one pass after a file is lost. Planned work then loses data only if all six other parties have lost the same file in that time. The same can happen between the status and the work.
`store archive` does not read `complete`; it verifies each segment itself. I suspected that a pass without the list of attachments could miss an old loss. It cannot, because building that list reads each attachment. This part was read, and not run with so many files.

**Catching up.** `obstruct-transfers`, `limited-pause` and `limited-wiped-disk` pass with the measured window. `limited-pause` first took 27.6, 12.4, 11.8 and 4.0 s to catch up, against 19.4, 3.0 and 2.5 s with 9c60989, so I suspected the window.
That was wrong, or at least did not repeat. These are 14 runs of each build, eight at a time on eight busy cores. The slow first runs, which each ran beside a second test, remain unexplained.

| Build | Least, median and longest catch-up, s |
|---|---|
| 9c60989 | 3.0, 3.7, 6.3 |
| the measured window | 2.5, 3.4, 4.9 |
| a fixed window of 8 | 2.8, 4.1, 5.2 |
| a silence timeout of 1 s | 2.8, 3.5, 5.0 |

## Obstructed transfers, the default suite and private payouts

These are the verdicts of a model that wrote none of the three changes. No person has reviewed them.

**`obstruct-transfers` (d9a29d4) is more reliable, but weaker in one case.** No limit or seed changed, both events are still required, and a restart with only faulty peers is a new case.

- The earlier scenario required a delayed response while a *paused* party caught up, with its ranking intact and all six servers reachable. Now only the restart requires one, and it resets the ranking.
  An [earlier restart](bugs/obstruct-transfers-test-waits-for-chance.md) was undone as less strict. In four runs that logged each phase, the pause had no delayed response.
- The honest links return at the first delayed response. Those four runs each had two before that moment and none after it. So nothing requires the party to choose a faulty server beside honest ones.
  Two runs of the benchmark, with a larger backlog, each had two delayed responses after the pause, and one after the links returned.
- In `BenchmarkFaults`, the second `catch_up_ms` overwrites the first. It starts when the links return, which omits 1.4 and 3.5 s after the restart in two runs. It is not comparable with earlier figures.
  The limit of 2 s without a miss is unchanged, and covers a longer run. `lasting_p99_ms` still covers the pause.
- As before, the event does not name the requester, so another party's fetch can satisfy the wait.

The test passed five times of five. At 1,000 requests a second, the benchmark first **failed** with 7,643 `overloaded` answers and no violation, beside a second cluster on an overloaded machine. Its misses began in the unchanged pause.
Without that cluster, the earlier and the new scenario each passed once, with worst windows of 586 and 531 ms. It was not run at 12,000 a second.

**The default suite (4e0bd66) is weaker alone, and `.ci/run` is as strict.** With AVX-512, `go test ./...` starts no scalar cluster. In `bank`, `audit` and `monitor` it cannot see an error of a real `fsync`, such as that of a closed file.
`.ci/run` still covers both, and the bank's test of power loss keeps its simulated disk. No assertion or seed changed. A search found no test that needs two `logtest` clusters with different keys. This was read, and not run.

**Private payouts in the fault tests (c831267) are as strict.** They replace a quarter of the fresh requests, so a seed gives other messages, and a quarter fewer have random sizes.
The benchmark, the limited links and the measured known bugs send none, and keep their workload. So no fault test measures the latency of private payouts.
The history checker accepts `approval_required` only where a configured limit explains it, and a replaced party's cosignature only for a recorded replacement. The updated mutations were read, and not run.

## The backlog beside obstructed transfers, and the paused S3 server

These are the verdicts of a model that wrote neither change. Both changes are in e68c920. No person has reviewed them.

**`obstruct-transfers` is as strict.** Its first round, its limits, its seed and both required events are unchanged, so it cannot pass without the attack. A later round only adds 4 MiB that the party must fetch, under the same history checker.

- The attack is very likely in each later round, but no rule forces it. A peer's cost is its latency times its open requests, so a fetch with many requests reaches the slower servers too.
  An instrumented copy repeated the round on two busy cores. All 10 rounds with the backlog had an event, with 2 to 7 delayed responses each. About ten rounds fit in the timeout.
- Four times the round trip to the honest servers gave the same, 3 to 7 in each of 9 rounds. So that was not added.
- The unchanged scenario passed four runs of four, in 16 to 18 s.
- Two earlier weaknesses remain. The event does not name the requester, and `catch_up_ms` is that of the last round.

**`TestS3` is as strict.** Its timeout and its assertion are unchanged. `wait4` reports a stop only when all threads have stopped, so the fault is now certain to precede the read.
It reports each stop once, so a second `Pause` without a `Resume` would block. No test does that.

`devnet.Process.Pause` had the same race, and now waits too. `backUpParties` copied a data directory right after the signal, and the upgrade tests then required that the party had not cosigned.
The tests that follow a schedule use `StartPause`, which only sends the signal, so their timing is unchanged. The reviewing model wrote that change.

## Prepared votes, returning parties and shorter test runs

Another model judged the tests that changed after d15ddeb. No seed of an existing fault test changed.

| Change | Verdict |
|---|---|
| Three tests of the ranges' deadlines became `TestRangeIsFetchedByDigestOnlyAfterItsReturn` and `TestRangeThatFourPeersLackDoesNotWaitForSilentOnes`. | **Weaker.** Nothing asserted the time until a range returns. `TestTwoFaultyPeersDelayARangeByAtMostSevenGracePeriods` restores the limit of 1 s for silent peers, and shows [a bug](bugs/trickling-peers-delay-return.md) for trickling ones. |
| The two tests `TestCatchUpFetchesOnly…` allow two more grace periods. | Looser, by the recorded cost of the wait for resent envelopes. `TestEnvelopeThatIsNotResentIsFetched` asserts the new limit. The original limit has since been restored, as [a known bug](bugs/resend-wait-delays-fetch.md). |
| `TestQueriesStayAtTheHeadWhileRangesAreOpen` returns its ranges, and `TestShortLagNeedsNoRange` has a party that is not behind. | Each asserts the same bound under the new rule. The first no longer shows that queries overtake an open range, which is the bug above. |
| The limits of two returning pairs moved to benchmarks. | As strict as at d15ddeb, where a miss failed nothing and the histories were checked. But no CI run would notice a slower return. |
| `returnBesideObstructedTransfers` adds a backlog when it repeats, and `TestLongHistory` repeats a sync that met no false range. | As strict. The first attempt is unchanged, a failed assertion is never repeated, and the fault must still occur. |
| `TestOldDataInS3` runs the slow bucket after the paused one and the lost object. | As strict. Those two steps need uncached entries, and the slow bucket reads other ones. |
| `Pause` waits for the stop (043c07a4). | Stricter. The schedules use `StartPause`, which is the earlier call. |
| Failing fetches of the void list get 1.5 s instead of 0.3 s, and run in parallel (5ebde9ec). | As strict. The liars get more time to be believed, and the expected errors are the same. |
| Six procedures share a cluster, and the state's tests audit each entry once (b4dccf99). | As strict. Each procedure has its own ledger, no test compares two results of the shared checker, and no node changes its store. |
| `TestMarginDecaysAfterSlowDisks` uses starved hosts. | As strict, with the same limits. Slow disks no longer raise the margin, and `TestLeaderTimeoutFallsAfterSlowDisks` has the earlier fault. |
| An idle block may cost two more broadcasts. | Looser by the unsigned proposal and one keepalive. It limits cost, and injects no fault. |
| The test of power loss has more seeds, and the checker ignores a vote that may be prepared until it leaves. | Stricter. Seeds 0 to 2 have the same faults, and each vote that leaves must have its record and its envelopes on disk. |
| Three expected failures became assertions: faulty leaders beside slow disks, scattered retries and the cold start. | Stricter, with the same workloads and limits. |
| The Byzantine proxy forwards an unaltered proposal as it came. | As strict. It still replaces both the unsigned and the signed copy of an altered one. |

## The credit window's single rule

A model that did not write the [rule](credit-rule.md) judged the tests that changed with it. No limit, workload or seed of the queue model's tests changed.

| Change | Verdict |
|---|---|
| `TestQuickCommitsOfLargeEnvelopesAreNoSaturation` lost an assertion. | It required a small party to report saturation at a latency of 160 ms, which was [the bug](bugs/credits-packet-loss-refused.md). But the test was **weaker**: it lost the large party too, and nothing showed that its delays can saturate at all. Both are restored, the second with a commit wait of 700 ms. |
| The other client in `TestEnvelopeBeyondTheGrantWaitsForEarlierOnesWhileOthersAreSaturated` has an old open submission. | As strict. Saturation now needs a measured wait, and the test still waits for it. The assertions are unchanged, and fail if no ticket yields. |
| `TestColdStartWithDelayedPingsKeepsLatency` is no expected failure any more. | Stricter, with the same limit and a second link delay. It fails if the estimate of a commit's queueing counts without a measured wait. It passes without slow start, whose doubling the two tests of slowing disks require. |
| `TestClientsThatStartTogetherShareOneWindow` expects 2,400 credits instead of 2,048. | As strict. It tests the division of that constant. |
| The model's clients have different gaps. | It follows the product, and the fractions are fixed. But the model sets them itself, so it would not notice if the dispatcher stopped drawing one. |

## Chance failures, the bank's absences and the faster ramp

A model that wrote none of these changes judged every test that changed after 5f417dd0. It wrote the revert and the added checks in the first table, which no second model has judged.

### What had become weaker

| Change | Was the earlier test wrong? | What the new one missed | Result |
|---|---|---|---|
| `store check` accepted a gap that has only zeros (a0f6d945). | No. | A zeroed sector of a synced block lost confirmed blocks with exit code 0. | [Reverted.](bugs/store-check-unsynced-tail.md) The test has the same four cases, and requires the failure. |
| The 100 lookups of `TestOldDataInS3` are repeated after `archived` or `unavailable` (58f8a3cb). | Yes. It required 1 s from real processes, and [failed beside five busy loops](chance-failures-end-to-end.md). | A product passed in which every first lookup beside the slow bucket failed. No test called the relay's fetch with an archive. | The test also requires one first lookup to succeed, among up to 100 sequential ones of unread entries. `TestFirstReadFetchesAllArchivedMessagesTogetherWithinOneSecond` checks the relay's timeout and its single fetch. |
| `stalled-leader-disks` requires the new leader only after a complete stall (ea584b0d). | Yes. On real processes, [the block rate decides](chance-failures-fault-tests.md) whether a finite delay ends the term. | A leader with fsyncs of 3 s could keep its term, and the service had to survive that for only one fault duration. | `TestLeadersWithFsyncsOfThreeSecondsAreReplaced` requires the new leader and the promised latency in the simulation. |

The relay's test failed with a timeout of 250 ms, with one message in each fetch, and without the fetch. The simulation's test failed when the slowest peer's disk set the leader timeout.
No defect was planted for the added lookup. `TestOldDataInS3` passed its one run with it, in 421 s on five busy cores, and reading it showed no new race.

**These remain weaker.**

- Only `BenchmarkOldDataInS3` requires that 100 *concurrent* first lookups succeed on real processes. CI would miss a loss of throughput in the SDK, the S3 client or the CPU time of a fetch. Such a lookup gets `archived` or `unavailable`, and no wrong receipt.
- A public lookup's limit of 3 s is checked in virtual time with a test route, and on real processes only by that benchmark.
- The replacement of a leader with a finite fsync delay is no longer required on real processes.
- The two `rapid` tests of `governance` check the same cases in each run (f53660fd). One run is as strict, but repeated runs find nothing new without `-rapid.seed=0`.

### What is as strict

| Change | Verdict |
|---|---|
| The tests of `monitor`, `audit`, `logclient` and `reconcile`, and three of `bank`, run on a simulated clock (0449d5dd). | As strict. No assertion or fault changed, and no subtest that became a loop has a `return` or a `defer`. The longer timeout of the four tests with a named pipe is no limit that they assert. Of the 2,150 blocks that the four packages' tests covered, only the failed read of a response's body is no longer reached. |
| The lost object of `TestOldDataInS3` is read until a read has failed. | As strict. The repair and the completeness are still required. |
| A lock holds both workers of `TestPostgresExamplePaysEachRowOnce` before each kill (000feff7). | Stricter. Both are in a transaction when the same seeded delay starts. |
| The test of a blocked standard error waits for each `/metrics`, and `TestDevLifecycle` uses process handles. | As strict. The first sent a SIGTERM before a server had its handler only by chance. |
| `forge-recovery-data` adds 4 MiB in its second round. | As strict. The first round and the required events are unchanged. |
| `gateway-killed` and three membership tests wait for connections, ports or retired signers. | As strict. Two of them now also require the retirement. |
| `TestRequestLookupEndsAtAProofButNotAtADenial` gets signed absences (5da077f1). | Stricter. Its last step required [the bug](bugs/bank-trusts-unsigned-absence.md), and `TestProxyCannotHideRequest` now requires an error for those answers. |
| The two tests `TestCatchUpFetchesOnly…` assert their original limit, and two tests of the resend wait miss two envelopes (a65254a5). | Stricter, and as strict. A single envelope would no longer reach the wait, and a new test covers both sides of the threshold. |
| The observer in `TestGrantMatchesTheDeliveredWorkOfAClientWithoutDemand` has had as many deliveries (64062053). | As strict for a gain of 1. The gain has its own tests. |
| The expected failures of a starting gateway and of an overloaded core in the SDK's model are assertions (c44d5e7b). | Stricter, with the same workloads. The model's clients state an excessive demand with the product's function. |
| `TestRepeatedSessionsAtTheOnsetOfSlowCommitsDelayNoCall` is gone (6f62d232). | It came with a rule in c44d5e7b, and went with that rule. The overload of one core has a further test, as an expected failure. |
| `TestSelectiveProposalsBesideSlowDisksKeepPromisedLatency` shares a helper, `TestAnotherSubmitterCountsAsOneClient` calls `addLoad`, two tests empty each `sync.Pool`, and the test keys are cached. | As strict. Only their set-up changed. |
| The fault tests look for `the vote log is damaged`, and the operator's guide ignores the failed `kill` of a retired signer. | As strict. The first follows the product's message. |

### The product's changes

Reading the collector's waiters, the count of unused nonces, the load totals, the signed absence, the small backlog, the archive's reports and the credit rules showed no race, lost wake-up or wrong answer.
The packages `checkpoint`, `nonce`, `clientapi`, `credit`, `logclient`, `mempool`, `storage`, `sdk` and `bank` passed once under the race detector.

A bank's run with `--allow-without-quorum` asks for absences at size 0. No party signs one for a logged ID, but a proxy can replay one that it fetched before the request. That option already accepts a receipt from a fork.

## The probes, the stale envelope and the largest batch

A model that wrote none of these changes planted the defects below. It also wrote the added tests, which no second model has judged.

**The delayed probes in `TestWindowKeepsTheRateOnBusyHosts` (261e1969) made it weaker.** It still fails with its bug, a fixed margin of 20 ms, and with a limit of 40 ms on the hosts' delay. But the fixture now supplies the measurement that the product needs.

| Case | Before this review | Now |
|---|---|---|
| A fetch sends no probes. | All tests of the package passed. | `TestFetchAfterAnIdleTimeProbesTheHostsDelay` fails. |
| The hosts' delay may be 1 s. | All passed. | `TestHostDelayWidensTheWindowByAtMost80Milliseconds` fails. |
| Only the ranges are delayed, as in the earlier test. | Untested, and the product fails it. | The earlier test is back as an expected failure, and [the bug](bugs/catch-up-window-on-busy-hosts.md) is open again. |

**The lifetime of 3 s in the test of a stale envelope (61af666e) is as strict.** The earlier 8 s contradict the test of a slow clock, whose new envelope has just that lifetime.
The test fails if no envelope becomes stale, and if the expiry is ignored. The test of the slow clock fails if the skew is ignored.
But in both forms the envelope is stale on arrival. A product passed in which none becomes stale by waiting, and so did one that waits 12 s instead of 7. The [forty gateways](bugs/ignored-grants-stall-the-log.md) now fail with each.

These tests ran on the real clock, and `TestWaitingEnvelopesOfASlowClockAreSubmitted` failed in 1 of 8 runs with the race detector on busy cores. Its envelopes are stale after 5 s.
All eight tests of waiting envelopes now have a virtual clock, with the same assertions. `TestEnvelopeBeyondTheGrantIsSubmittedOnceAPeerHasIt` also passed if the acknowledgement was noticed only at the submission's timeout. It now allows no delay.

**The release's test of the largest batch cannot return, and its successor was weaker than it had to be.** It required that 64 MiB are sent at once beside a saturated party, which is [the bug](bugs/limits-large-batches-collapse.md).
With that behaviour, a quiet client in `TestBurstOfLargeCallsIsSignedAtCapacityAndDelaysNoQuietClient` waits for 12 and 30 s. What the test protected is the batch's duration at any capacity, and the successor checked only 5,000 requests a second.

| Capacity, requests/s | Sent whole, computed | 15,000 payouts | 64 MiB |
|--:|--:|--:|--:|
| 2,000 | 7.83 s | 7.64 s | 250 requests are unsent after 7 s, and need a retry |
| 2,500 | 6.29 s | 6.13 s | 6.13 s |
| 5,000 | 3.21 s | 3.13 s | 3.17 s |
| 12,000 | 1.41 s | 1.38 s | 1.50 s |
| 100,000 | 0.28 s | 0.47 s | 0.66 s |

`TestLargestBatchAtTheEndOfAnOverloadIsSignedAtCapacity` now has eight of these cases. Five allow no more than the whole batch's time. **Three remain weaker than the release,** by 0.1, 0.2 and 0.4 s, in which the grant grows from that of the overload.
The test fails if large calls get half of the grant, or wait for half of it. The product is unchanged. `TestBatchSizeLimits` and the end-to-end test of the largest batch equal those of de5420b3.

**The bug files** named about 60 tests that no longer exist. Half had only been renamed. Each fixed bug now names a test that exists, except three that changed only documents, one whose test is that of an alert rule, and one in the removed `store archive`.
