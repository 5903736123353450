# The tests on two cores

The goal is that `go test ./...` passes on two cores in under 10 minutes. All tests together took 26 min 26 s and 47 CPU-minutes: 13 minutes for
`test/faults`, 6 for `test/membership`, 3 for `test/e2e` and 4 for the rest. Cheaper tests did not close that gap. **The goal is met only by leaving
tests out**: there is a default suite and a full one, and [the tests' page](../docs/design/testing.md) lists the difference.
All figures are single runs under `taskset`, on a 32-core virtual machine with other work on its other cores, so they are noisy.

## Where the time goes

A cluster is 15 processes. At 100 requests/s it makes blocks as fast as it can, and keeps two cores over 80% busy. The profile of a
fault scenario is flat: 40% is in the kernel, and the ordering loop and the transport's writer have about 8% each. The 56 scenarios hold
their faults for at least 4 s each with the margins, and then every party has to catch up under the load.

`go test` runs two packages at a time. The first guess was that this fills one package's waits with the other's work. It does the
opposite: a slower test runs its load for longer, and a returning party then has more blocks to replay.

## Cheaper tests

| Change | Measured on | Before | After |
|---|---|---|---|
| With fewer than eight cores, packages that start clusters take a file lock | the first 12 fault scenarios, beside `test/e2e` | 406 s | 184 s |
| | the first 13 tests of `test/e2e`, beside `test/faults` | 413 s | 133 s |
| The tested binary has the release's settings, and so the vector arithmetic. A signer's start is mostly nonce generation. | three tests of `test/e2e`, with AVX-512 | 41 s, 76 s of CPU | 30 s, 50 s of CPU |
| One `go list` instead of one for each package | `cmd/custody` | 10 s | 0.5 s, on eight cores |
| The history generator signs every 64th empty block, instead of each one that found its queue empty | `test/largelog`; not separated from the lock's gain | 332 s beside `test/membership` | 47 s alone |
| The SDK's fake parties share their first nonces | `client`, two alternating runs each | 19.9 and 19.1 s of CPU | 16.1 and 15.8 s |

## The default suite

Two cores give 1,200 CPU-seconds. With an empty build cache, the demo compiles for 140 of them. `go test` then needs 200 before any test runs: 103 to
compile, 53 to link and 37 for `go vet`. The release's settings would compile everything again, for 136. Without them each cluster's start costs
2 more, because the gateway asks every signer for 8,000 nonces. So the default suite first used the plain build, and the full suite the release's.

| Test, alone on two cores with the release's build | CPU-seconds |
|---|---|
| `TestReplaceEveryPartyUnderLoad` | 306 |
| `TestRunbookProcedures` | 219 |
| `TestChangesUnderFaults` | 105 |
| `TestLongHistory` | 80 |
| `TestInstalledBinariesRunDemo`, `TestRefreshWithByzantinePair`, `TestSigningSurvivesEveryPairOfKilledParties` | 55, 53 and 46 |
| each other cluster test outside `test/faults` | 5 to 35, of which 4.5 start the cluster |

Each run below is `go run ./cmd/custody demo` (71 to 79 s) and then `go test ./...`, in a fresh clone with an empty build cache and the modules
downloaded. The time is that of the second command. All passed.

| The default suite | Load average of the machine | Time | CPU-minutes |
|---|---|---|---|
| without the seven tests above and the packet network; 6 fault scenarios; fewer seeds | 60 to 250 | 11:34 | 19.5 |
| with 3 scenarios, and without four more tests and the browser | 60 to 300 | 9:50 | 16.6 |
| with the shared slots, no `fsync` in the store's unit tests, and one kind of damage for each file | 100 to 160 | 10:07 | 17.2 |
| without four more tests | 47 on average | 9:00 | 15.8 |

With a warm build cache, the last took 7:09. `.ci/run`, which runs both suites, passed in both of its runs on 32 cores: in 6:52 with an empty
build cache, and in 5:21 with a warm one.

The third row should have been faster than the second. Alone, `storage` fell from 57 s to 24 s with its fewer seeds and these changes, and `idindex` from 10 s to 3 s.
Beside other packages and on a busy disk, the two gained only 8 s.

A `-run` pattern selects the full suite. Otherwise a documented command for one scenario, and the history checker's mutation tests, would pass
without running anything.

## The goal of five minutes

The goal then became five minutes, without weakening a test. **It is missed.** Both runs below passed, on two cores of a busy machine, with a mostly warm build cache.
Each is a single run. Experiments took about 40 CPU-seconds from the cores of the first, and unchanged packages were about 10% slower in the second.

| `go test -count=1 ./...` | Total | Until the first cluster test | Cluster tests | CPU-seconds |
|---|---|---|---|---|
| before | 10:36 | 4:36 | 6:00 | 1,016 |
| after | 9:01 | 4:23 | 4:38 | 918 |

| Change | Measured on | Before | After |
|---|---|---|---|
| The default suite's clusters use the vector build, as the README's demo does | three tests of `test/e2e`, alone | 13.0 s, 25.0 s of CPU | 9.5 s, 17.9 s of CPU |
| `logtest` runs its ceremonies once for each process, and the tests that wait for timeouts overlap | `logclient` | 43 s | 22 s |
| The same, and no `fsync` outside the full suite | `monitor` and `audit` | 60 and 18 s | 19 and 8 s |
| Shared ceremonies, and no `fsync` outside the full suite | `bank` | 27 s | 20 s |
| No `fsync`; not kept | `state` | 23 s | 27 s |

No test or seed left the default suite. Two things moved: the `fsync` calls of those three packages to the full suite, and the scalar clusters to `.ci/run`,
which passes a scalar binary to the default suite. The vector build gains nothing without AVX-512. It reuses the demo's build cache; without the demo,
it compiles every package again, which was not timed here.

The first guess was that key generation makes the verifiers' tests slow. A profile of 14 tests of `monitor` had 2 s of CPU in 13 s: they wait. Three tests of
`logclient` with a timeout of 300 ms still run alone, because a burst of work beside them could change the error that they expect.

Five minutes on two cores are 600 CPU-seconds, and the cores are now 85% busy, so less waiting cannot close the gap. A third of the CPU time is in the kernel.
In `storage` that is opening and creating files above all, and no single test dominates. About 50 tests start a cluster for 5 CPU-seconds each. What remains is to let tests
share a cluster, for which they need distinct keys, submitters and request IDs, or to leave most of them to the full suite.

## A second attempt at five minutes

**The goal is still missed.** No test or seed left the default suite. The machine's other 30 cores were saturated, with a load average of 60 to 90. Unchanged packages took up to
twice their time alone, so a quiet machine should be faster; that was not measured. The first two rows ran at the same time on two pairs of cores. Each row is a single run.

| `go test ./...` on two cores | Total | Until the first cluster test | CPU-seconds |
|---|---|---|---|
| d15ddeb, warm build cache | 8:18 | 3:40 | 815 |
| 388ffe3, warm build cache | 6:18 | 2:54 | 621 |
| 388ffe3, empty build cache, without the demo | 10:26 | | 1,125 |

Two earlier states took 6:45 and 6:23. In the runs of 388ffe3 one test failed, for a broken link in the journal that is fixed.

The profile of d15ddeb had 60 CPU-seconds of links, 290 of unit tests and 475 of cluster tests. A third was in the kernel. The largest single item was ext4, which searches for an inode
that was not deleted recently whenever a test creates a file. The rest of a cluster's start is flat. It takes 2.9 CPU-seconds, of which nonces, TLS handshakes, key tables and the start of 15 processes
have 0.3 to 0.5 each. An idle cluster takes 0.07 a second.

| Change | Measured on | Before | After |
|---|---|---|---|
| Temporary files in `/dev/shm`. `test/faults` and the full suite keep the disk. | `storage`; `idindex`, CPU-seconds | 60; 12 | 32; 5 |
| | `test/e2e`, CPU-seconds. The first ran beside another package, and the second under `perf`. | 288 | 227 |
| A test program is linked only if its build ID has changed. | `test/publiclog`, CPU-seconds | 9.5 | 5.4 |
| Only one package at a time builds a program. | the whole suite with an empty cache | 11:20 | 10:26 |
| Tests that wait for timeouts overlap. | `client`; `gateway`; `logclient`, seconds | 28; 16; 22 | 14; 7; 11 |
| A command builds only its own parser. | `replica -h`; `bank accept -h`, ms | 17; 17 | 14; 12 |
| Six procedures share a cluster. | not measured alone | 6 starts | 1 start |
| The tests of `state` audit each entry once. | CPU-seconds | 17.8 | 16.2 |
| A higher `GOGC` for the queue model | `sdk`, CPU-seconds | 12.8 | 8.1 |

These gained nothing, or were not built:

- Five slots instead of three left the cluster tests at 213 s, against 218 s before the shared cluster. The tests under load still ran last and alone.
- Sixteen tests of `client` at once took 9 s, but a test of 0.8 s then took 2.8 s, beside another whose calls time out after 3 s. Five run at once.
- Most other cluster tests reconcile the whole log, void a submitter or change the rules, so they cannot share a cluster.
- The three tests under continuous load take 73 s, with the machine to themselves. Without them the suite would take about five minutes, and would run no real process under a lying party or a loaded crash. They stay.
  Running them beside other clusters would make them time out by chance.

## The search for failures by chance

Starvation was the method, since a full run of `.ci/run` loads every core. Nothing in this table failed.

| Run on two cores | Passes |
|---|---|
| The default unit tests, except those of `consensus`, `state`, `governance` and `crypto`, with `-p 14` and `GOMAXPROCS=8` | 5 |
| All of `TestFaults`, `test/e2e`, `test/archive`, `test/languages` and `test/approvers`, the joiners' tests, and the newer tests of `test/membership` | 1 |
| `TestWrongClocks` | 4 |
| `TestReleaseGatewayKeepsFairShare`, whose smaller share was 0.48 to 0.50 against a limit of 0.33 | 3 |

A sixth run of the unit tests, on four cores with `-p 28`, found [a bug in the transport](bugs/keepalive-resets-refused-connection.md). Reading found two more causes. `Process.Pause` [did not wait for the stop](review-changed-tests.md). The tests of the void list gave each request 300 ms, and expected an error other than a timeout; they now give it 1.5 s.
The wait that came closest to its timeout of 120 s was the first deletion of `TestOldDataInS3`, with about 55 s.

The two tests that need an idle machine have little margin. These are four runs each on the busy machine, so they show no more than that.

| Stall, ms | Limit | Two cores | Four cores |
|---|---|---|---|
| `TestRestartedPairKeepsReturnBound` | 1,167 | 977, 1,565, 1,572, 1,798 | 880, 885, 893, 930 |
| `TestPairThatReturnsOnLimitedLinksCatchesUpAtTheirSpeed` | 3,909 | 3,643, 3,785, 3,962, 5,848 | 3,569, 3,607, 3,635, 3,651 |

## Failures and their causes

| Failure | Cause | Fix |
|---|---|---|
| `TestRefreshWithByzantinePair` had 37 calls time out, with a p50 of 2.9 s, in the full suite on 12 busy cores. | Each package sized its slots for the whole machine. | All packages share one slot for each core. The full suite then passed there in 9:13. |
| `TestTwoPartiesCannotDeclareAMessageArchived` hung once, and not in several minutes of repeats. | The stack dump has all five honest parties holding a result until a liar answers. The scheduler judges lateness against the fifth fastest party, so it need never ask a liar. | They hold for at most 3 s before the first lie. The assertions are unchanged. |
| `.ci/run` stopped in `benchmarks/competitors`. | Its `go.sum` lacked a new import of the main module. | `go mod tidy` |
| The curl example could skip in `.ci/run`. | The script did not install `jq`. | It does. |

## The race detector

It reported no race. It ran on the unit tests except those of `consensus`, `dkg` and `entropy`, and as `CUSTODY_TEST_BINARY` in most cluster tests of the default suite.
It slows the arithmetic so much that tests time out on busy cores: several of `client` and one of `ordering`, which passed with `-parallel 2`
on quiet ones, and two cluster tests. `.ci/run` therefore does not use it.

In those two cluster tests no party became ready or applied a block for over 100 s. A race build on one core reproduces that: the terms change, and the ordering
loop spends its time on Nullify votes. A plain build started in 40 s at the lowest priority beside a busy loop on one core, so this was not pursued.

## Not done

- Batching the fault tests' load and shortening their faults on small machines made the first cluster take 136 s instead of 211 s.
  It [was removed](review-fault-tests.md), because it is a weaker test.
- A gateway setting for the size of its nonce pools would save up to 22% of `test/e2e` with the plain build. Only tests would use it.
- Sharing all of a fake party's nonces behind one mutex made small tests wait for the largest, and time out under the race detector.
- `test/largelog` needs its 200,000 requests and 150,000 blocks: an ID run holds 131,072 pairs, and archiving needs two times 65,536 blocks.
- In `TestReplaceEveryPartyUnderLoad` (241 s), each new party replays all blocks of the load so far. A lower rate would be a weaker test.

## Limits of wall-clock time are benchmarks

The two tests of returning parties were expected failures that depend on timing, so their limits never decided a CI run. Once their bugs were fixed, we first ran them alone at the end of `.ci/run`.
Both passed 14 of 14 runs on four cores of a busy host, and failed most runs on two. The slow link's margin is 3 to 9%, and we have seen hosts withhold up to half of their CPU time.
So each is now a benchmark with the same scenario and limit, like every other limit of latency. The full suite still runs both scenarios and checks their histories, and deterministic tests cover the mechanisms.

## Two more failures by chance

A full run on a host with a load average of 90 had these, both caused by speed work of the same day.

- `TestOldDataInS3` expected a lookup to fail while the bucket was paused, and it succeeded. The cache of old chunks had grown fourfold, and the audit of the preceding step reads every chunk.
  We infer that the party still had that one. The step with the lost object depends on an empty cache too, so both now precede the audit. Their assertions are unchanged.
- `TestLongHistory` requires a Byzantine party to send a false range, and none was asked for one. Blocks are now fetched earlier, which probably exposes both parties first.
  The first sync is unchanged, and is now repeated until a false range was sent. One of eight runs needed a repeat.

## On an idle machine

At `a98db21f`, three concurrent runs of `go test -count=1 ./...` on two cores each took **404, 408 and 410 s**, with a warm build cache and AVX2. Other cores of that machine ran benchmarks for the first two minutes. The goal is 300 s.

## A third attempt

**The goal is still missed.** At 526f006b, one run of `go test -count=1 ./...` on two cores took **637 s** and 1,187 CPU-seconds, with a warm build cache and a load average of 180 to 220 on the
32-core machine. That is not comparable with the idle figure above, and no idle machine was available. The cores were 93% busy. The packages below `test/` had 676 CPU-seconds, the other packages 397, and `go` with its links the rest.

| Change | Measured on | Before | After |
|---|---|---|---|
| The [simulated clock](chance-failures-unit-tests.md), and one replay of the proposals for each served summary | `monitor`, `audit`, `logclient` and `reconcile` together on four busy cores, with coverage; single runs | 30, 16, 20 and 6 s | 22, 12, 18 and 3 s |
| `protocoltest.DeriveKey` caches its keys | `governance`, CPU-seconds; single runs under different loads | 10.3 | 5.2 |

The other profiles are flat. No function has more than 4% of six tests of `test/e2e`, or of `consensus` with its 92 CPU-seconds. The largest items that we saw and left are nonce generation in `client` (6 s), repeated ceremonies in `state` (8 s),
and large buffers in `bank` (3 s). Five minutes need a quarter less CPU time, and we see no way to that but fewer clusters.
