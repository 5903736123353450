# Testing a cluster that mixes two releases

## The problem

Up to 9c60989 every release needed an outage of all parties. The upgrade tests started the new program on the stored directory of an old one
([Upgrading from earlier versions](upgrade.md)), so no test ever ran two versions side by side. Once installing must change nothing that others can see,
every change to the SDK, consensus, the vote log, the transfer or the store can break an upgrade, and none of their own tests would notice.

## Where the old program comes from

| Option | Why not, or why |
|---|---|
| Store the binary in the repository | It is tens of megabytes for one platform, and nobody can review it. |
| Keep the old behaviour behind a switch | That is a second implementation, and tests what we believe that the release does. |
| Build 9c60989 from the history (chosen) | It is the real release. `git archive` and a build take a few seconds with a warm cache, since the dependencies are the same. |

A checkout without that commit skips the tests with the reason. With `CI` set it fails instead, because a skip is invisible in a green run.

## What the tests do

`test/upgrade` adds only the steps. The cluster, the load, the history checker with its tap and the long history come from the existing harnesses.
Following a replica's log and starting the checker's observers moved out of `test/faults`, so both packages share them.

- **A half-upgraded party must matter.** With seven parties up, a replica beside a signer of the other version could be broken and never be asked. So two other parties fail
  between its two restarts, and every checkpoint then needs it.
- **A snapshot sync needs a long history.** A wiped party replays blocks unless its peers have archived them. The release's own `logtool` appends 147,000 blocks and archives the
  first segment in 4 s. That alone would test only snapshots that the release wrote, so the test then signs until the next snapshot is due. The history ends 15,000
  requests before that point and the load supplies most of them, so that takes a few seconds.
- **Equal bytes.** All seven snapshot files of one height are compared while one party has the release. The blocks and frames of a party of each version are compared, and
  the release's `store check` derives the published log from the new party's store. Certificates are left out, because parties store different sets of five votes.
- **Going back follows a kill**, so the release reads a vote log and a spool that were in use. A replica repairs much by itself, so a restart that merely succeeds proves little:
  the test fails on any log line about damage, a stale disk or a snapshot.
- **Kills around the activation need a cluster each.** The first version used one cluster, and killed all processes ever later after the start of `governance submit` until the
  rules were active. That took 11 rounds, but only the last tested anything: once the envelope is in a spool, the restart activates it. Now each of six clusters is killed 3 to 8 round
  trips of 60 ms after the submission begins. After 2 no party has the envelope, after 3 to 7 the restart activates the rules, and after 8 the operator already has the confirmation.
- **The fair share needs an overload that does not depend on the machine**, so the parties' links are limited. The first attempt, 3 Mbit/s with 3,000 requests/s, measured a
  collapse: 29,000 unknown outcomes and 8,700 receipts. At 10 Mbit/s the cluster signs about 4,000/s, and each gateway offers that much. The release's gateway
  got 0.52 of the receipts before the activation and 0.50 after it. The test requires a third.

Two deliberate defects checked that the test can fail. A doubled snapshot interval failed the comparison of snapshots. A new version of the index's filter files failed the
release's `store check`, but not the step that goes back: that party had written no filter under the new program yet. So the party that the new program has rebuilt from an empty disk
now goes back too, after a snapshot.

We also ran other packages' tests once on a mixed cluster, through a wrapper in `CUSTODY_TEST_BINARY` that chose the release for three replicas, three signers and the gateway.
A refresh, a rotation, seven replacements, changes of members under faults, a stolen submitter key and 60 fault scenarios, the Byzantine ones included, all passed. The wrapper is not kept, because those tests now need the
activated rules by default and would double the suite's time.

## What they showed

- An excluded replica of 9c60989 fetched the headers of the new blocks again and again, because it took them for invalid. At 1,500 requests/s it read 3.3 to 5.5 MB/s, against 0.9 MB/s
  before the activation, from the five parties that carried the load. After losing its disk, it fetched a snapshot of the new rules and exited with `stored data is corrupt: snapshot is malformed`.
  It stored neither. Replicas now serve no stored data to an outdated party.
- After the activation, the release's `sign`, `bank accept` and `reconcile` retry for 15 s and exit with 1. The new programs continue from their files.
- While two outdated parties serve their last checkpoint, `governance propose`, `inspect` and `list` take 1 to 2 s instead of at most 0.7, and `reconcile` 4 s instead of 1.

The stored fixtures covered 0bf4ecd, 6d969cb and 97c0637, but none went on to activate. Now all do, and repeat their old requests before and after. 9c60989 got a fixture
too, from the same script as 97c0637, because `test/upgrade` will move on to the next release and has no refresh or void in its history.

## A minimum version

9c60989 offered the ALPN versions 2 and 3 beside 4, only to refuse them with a good message. It even answered an old client's pings, so that the client would submit and
could be told. Each further version would have added a case. Now TLS refuses every other version with its own alert. The listener logs what the dialer offered, by one rule that also
covers a later version. The price is that a program of the second or third version prints `no application protocol` instead of both versions. The code has 38 fewer lines.

## The upgrade at 12,000 requests/s

`BenchmarkRollingUpgrade` runs the test's steps without the readers and the tap, with 2,000 keys, a round trip of 30 ms and faults of 3 s. Half of the single calls go through the
release's gateway, and half through the new SDK. The goal is no miss and a worst window under 1 s. These are all the runs. None had a miss or a violation.

| Commit | Cores | Seed | Requests | p50, ms | Worst window: gateway, SDK, ms | Longest stall, ms | Where |
|---|--:|--:|--:|--:|--:|--:|---|
| 39c6283 | 8 | 1 | 1,479,011 | 289 | 752, 783 | 409 | |
| b1758fa | 8 | 2 | 1,595,542 | 316 | **1,667, 2,532** | 437 | the first 10 s |
| 3b11f1f | 8 | 2 | 1,637,752 | 353 | 955, **1,109** | 340 | while a paused pair caught up |
| 5e4e4aa | 32 | 1 | 1,059,725 | 137 | **1,274, 1,380** | 821 | the first second |
| 5e4e4aa | 32 | 2 | 979,952 | 133 | 249, 233 | 134 | |
| 5e4e4aa | 32 | 3 | 1,044,869 | 134 | 226, 230 | 256 | |
| 51262f7 | 32 | 1 | 1,053,238 | 136 | 702, 775 | 381 | the start of the load |
| 51262f7 | 32 | 2 | 1,022,765 | 133 | 244, 233 | 121 | |
| 51262f7 | 32 | 3 | 1,014,044 | 134 | 278, 307 | 192 | the start of the load |

Eight cores do not carry this load. With 32 the processes used about 12 on average, and with 8 the median latency was more than twice as high. Those 8 were also part of a host
whose other cores were overloaded.

The slow run on 32 cores had one second with a p99 above 1 s: the first, in which the load goes from nothing to 12,000/s. All servers still had the release, and the first step came 2 s later.
That was the first run on a new virtual machine, whose cores waited 19 s for their host, against 2 and 7 s in the other runs. We suspect the first use of its memory, but have not shown it.
We did not add a warm-up, which would have made the benchmark easier after it had failed. It now also prints the worst second from the first step on, and lists the slow seconds.

The last three runs repeated the seeds on a later commit and on another new machine. No change in between was aimed at that first second, so they do not show that it is fixed: their first run
again had the slowest start and the longest wait for the host, 15 s. From the first step on, the worst single second had a p99 of 471, 275 and 286 ms.
