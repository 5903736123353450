# Failures by chance in the end-to-end tests

Three different tests had each failed a CI run after passing many times. So a model read every test of `cmd`, `benchmarks/competitors` and
`test/{e2e,archive,clients,languages,publiclog,approvers,proofbench,docs}`, listed the assertions that depend on timing, and measured their margins.
The other end-to-end packages have only benchmarks and tools. No person has reviewed this.

## Method

All runs had five cores of a shared machine with a load average of up to 1,000, so none is an idle run. A copy of `test/cluster` logged the duration of each wait, start, stop and command: 13,000 in all.
Waiting for a rare failure finds little, so we made each kind of race likely.

| Stress | Runs | Failures |
|---|---|---|
| A build that publishes each checkpoint 0.3 to 0.7 s late, delays some blocks by up to 0.4 s at each replica, and starts a quarter of the servers up to 1.5 s late | `e2e`, `clients`, `approvers` and `publiclog` once; the test of blocked logs ten more times | that test, 3 of 11 |
| Random stops of single processes for up to 1.25 s, 3,247 in all | `e2e` twice, `publiclog` 3 times, `clients` 4, `approvers` 6 | none |
| Busy loops, or other clusters on the same cores | the tests of `archive` 1 to 3 times, `languages` twice, `publiclog` and `clients` 6 times, `approvers` 8, `cmd/custody` 10, `benchmarks/competitors` 30 | the lookups of `TestOldDataInS3` |
| A clock that is 400 days ahead, in the product and in the test | the four stored clusters, the procedures, the role guides and the demo | none |
| `GODEBUG=cpu.avx512f=off` | `publiclog` 3 times, `cmd/custody` 4, the two long tests of `custody dev` 10 | none |

## What was wrong

The rows are in the order of the estimated probability. The changed tests are [listed for a review](review-changed-tests.md).

| Assertion | Measured | Change |
|---|---|---|
| 100 concurrent lookups of archived messages succeed, so each beats a party's timeout of 1 s. | 70, 0 and 90 failed in three runs beside other tests. Beside 5, 10, 20 and 40 busy loops, 16, 3, 1 and 0 failed. They take 4 to 8 CPU-seconds and 2,000 requests to the bucket. | The test repeats a late lookup. The limit is in a benchmark, and in a test of the store in virtual time. |
| A 503 arrives within 3 s while the bucket is paused. | The party's timer is 2.5 s. It did not fail. | The same, with a test of the log server. |
| Seven restarted servers exit cleanly on SIGTERM after one receipt, which needs only one of their parties. | 3 of 11 failed with late starts. | The test waits for each server, and 0 of 10 failed. |
| One read reports a lost object. | A peer that answers first cancels that read. It did not fail. | The test reads until a read has failed. |
| A forked Python client works. | It [failed](bugs/python-fork-during-import.md) when we forced the fork into an import, and in 0 of 29 runs otherwise. | The client is fixed. |
| The operator's guide kills a signer that is running. | A retired signer exits by itself at about that time. It did not fail. | The guide ignores that error. |
| A poll sees a PostgreSQL worker inside a transaction. | It did not fail. | A lock holds the workers there. |
| The PIDs of killed processes are unused at the end of `TestDevLifecycle`. | The machine used 170 of its 32,768 PIDs each second. It did not fail. | The test uses process handles. |
| The fixed ports of a stored cluster are free within 20 minutes. | The S3 tests held a port range while they waited for their slots. | They take the slots first. |

## The remaining margins

Most of the worst values are from runs with a saturated disk, or with several other clusters or 20 to 40 busy loops on the five cores.

| Wait or value | Limit | Usual | Worst |
|---|--:|--:|--:|
| `TestOldDataInS3`: the repair of the lost object | 120 s | 23 to 38 s | 91 s |
| the first step of the deletion | 120 s | 39 to 50 s | 59 s |
| the second step | 120 s | 5 to 10 s | 29 s |
| the audit | 480 s | 18 to 53 s | 120 s |
| `store check` | 480 s | 97 s | 110 s |
| 100 concurrent retries | 9 s | 0.6 to 1.6 s | 2.6 s |
| a fresh payout during the pause | 9 s | 0.06 to 0.2 s | 1.6 s |
| the rebuilt party's bytes from its peers | 18.2 MB | 8.5 to 8.8 MB | 9.2 MB |
| The backfill's first archived segment, one run | 120 s | | 49 s |
| The start of a cluster, 251 times | 120 s | 6.5 s | 63 s |
| The stop of a cluster | 15 s | | 2.7 s |
| The last rows of the PostgreSQL example | 120 s | 22 s | 60 s |
| The runbook's script | 960 s | 243 s | 376 s |
| The script of one guide | 240 s | 18 to 34 s | not measured |
| The browser's whole session | 240 s | 37 to 70 s | 78 s |
| `npm ci` and the installation, which need the registry | 480 s | | 146 s |
| `promtool test rules` | 480 s | 41 s | 58 s |
| One phase of the freeze under load | 120 s | 4 s | 27 s |
| The largest batch | 120 s | 7 to 12 s | 22 s |
| The calls that 3,000 payouts of a language client take | 10 to 300 | 18 to 21 | 32 |
| The freeze's receipts of earlier entries | at least 1 | 99 to 116 | 95 |

A start takes half of its limit only if an fsync takes seconds. A full suite on a disk that eight other users saturated failed in most starts for that reason, and we changed nothing for it.

## Why `TestOldDataInS3` takes 230 to 610 s

About 110 s are fixed waits: an envelope's lifetime, the pause, the archiver's interval of 10 s, and a chain at 50 ms a read. The rest depends on the free cores.

- Its time includes the wait for four slots, which was over four minutes in one run.
- It builds the product with another `time.Now`, which recompiles every package. With a cold cache such a build took us over three minutes of CPU time.
- Each replica takes about 10 CPU-seconds to upload and verify its segments. The profile is flat.
- The repair fetches the segment in pieces of 256 KiB, one at a time, and falls to 4 MiB/s while the round trips of consensus are late.
- `store check` reads all deleted entries and messages from the bucket, and took 97 and 110 s.

The first step of the deletion then did miss its 120 s, in a full suite at a load average of 380: the upload of one segment had taken 75 s. The limit stays. CI now runs this package beside the unit tests instead of the other clusters.

## Wrong guesses

- We expected commands that read the log right after a receipt to race with its publication. None failed with the late checkpoints.
- We expected `custody status` to print "6 of 7" just after the upgrade guide's wait, since the peers learn of a signer up to 0.5 s later. It printed "7 of 7" after all of 50 restarts. The wait lasts until the party has rejoined, which is later still.
- Each piece of a repair first makes three failing requests to the own bucket. Making only one cut the step's requests from about 1,500 to 900, but not its time: 47 and 60 s beside busy loops, both with and without it. We did not keep that. The attempt did find [another bug](bugs/archive-repair-reports-itself.md).

## Not done

A busy cluster still answers `archived` for a message that its healthy archives would supply a second later. A party's answer does not say whether it lacks the message or has timed out, so the SDK cannot ask again.

## A repetition of the latest tests

The unit tests that had changed since 4d226d08 ran together on three cores beside six busy loops: 10 to 60 times for each package, and 1 to 30 times with the race detector. Five changed cluster tests ran two or three times each, beside nine or more.

| Failure | Cause | Change |
|---|---|---|
| `TestWaitingEnvelopesOfASlowClockAreSubmitted`, in 1 of 8 runs with the race detector | Its envelopes become stale after 5 s of real time. | It has [a virtual clock](review-changed-tests.md#the-probes-the-stale-envelope-and-the-largest-batch). |
| `failed lookup` in `TestClientsWithFaultyGateways`, in 1 of 2 runs | By reading, the scripted failure took 2 s, and so counted as a stall. Node's first `fetch` takes 89 ms of CPU time instead of 14 to 20, and took 0.7 to 1.5 s instead of 0.1 to 0.4 beside 24 busy loops. | The driver fetches once before its script. Three runs beside 24 loops passed. A pause of 2 s in that call would still fail the test. |

`TestRollingUpgrade` passed its one run on three cores beside twelve busy loops and, at first, the unit tests. It took 585 s, had no miss in 50,188 requests, and a worst window of 1.9 s against a timeout of 9 s.
We counted the runnable threads on those cores this time, and saw no other load. [The failed run](unconfirmed-leads.md#failures-whose-errors-were-lost) had shared its host with a load average of 100 to 210. The test is unchanged, and can still fail on a host that slow.
