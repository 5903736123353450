# Figures of earlier builds

This is the performance page as it stood at `64062053`, when it had collected the runs of many builds. The [release's figures](release-figures.md) replaced it. It keeps those that were not measured again, such as the runs of the reference
network on separate machines. Below, "this version" and "the current build" mean the commit of each run, and "the fourth version" is `9c60989`. These commits are known:

| Figures | Commit |
|---|---|
| goodput and CPU time against `9c60989`, and Vault | `1b91a1d5`; the "later runs" `a80ecb28`; the private payouts through the gateway `7c9edbd3` |
| slow disks | `d67b0d69` |
| approvals at the parties | `53ae27c` |
| the approval service | `a6b021b` |
| ten million rows | `0d76e63d` |

For the others, `git blame 64062053 docs/performance.md` gives the commit that recorded each figure, which is later than its run.

## Method

The [load](../docs/reference/bench.md) is open loop, over 2,000 unevenly used keys. Latency counts from the scheduled send time, and a refusal is a miss. The **worst window** is
the highest p99 of any 10 seconds. Unless stated otherwise, the load is 12,000 requests/s, the round trip (RTT) is 30 ms, and a range covers three runs. No run had a wrong answer.

The hardware is AMD EPYC virtual machines on shared hosts. One `crypto/ed25519.Verify` took 70 to 83 µs under load, and steal time reached 40%, so expect rates and CPU times to vary.

## The reference network

The reference network has an RTT of 30 ms, 0.1% loss each way, an MTU of 1,500, Linux's default TCP settings, 100 Mbit/s for each party and 1 Gbit/s for the gateway. Each party has
its own 4-core machine. Each [schedule](../docs/design/testing.md#real-packets) ran with payouts, most for three minutes, and the [journal](reference-runs.md) lists every run.
Without a fault, ten minutes had a p50 of 146 ms, a p99 of 198 ms and no change of leader. No run in this table had a miss.

| Fault | Worst window, ms |
|---|--:|
| A pair is killed, or loses its disks. | 242–485 |
| Two leaders lie. | 320–453 |
| A pair pauses for 15 s and returns, beside 500 monitors. | 326–635 |
| Different pairs pause for 15 s of every 19 s. | 379–526 |
| A pair is paused, and a third party stops for 40 ms of every 100 ms. | 357–760 |
| A disjoint pair pauses every 2 to 4 s. | 965–1,213 |
| A random pair pauses every 0.3 to 1 s, beside 500 monitors. | 955–1,602 |
| A random pair pauses every 2 to 4 s, so the quorum often waits for a returning party. | 1,955–3,059 |
| The links lose 1% of their packets. | 265–289 |
| RTTs range from 2 to 80 ms, and pairs pause. | 386–471 |
| The disks allow 500 IOPS, and pairs pause. | 730–909 |

With random pairs every 2 to 4 s, one run stalled for 2.6 s, **beyond its return bound** of 2.1 s. A host withheld 42% of one party's CPU time in that run.

The next table gives the longest stall when a pair returns after a time T, and another pair fails at that moment. Calls are refused only in the stall after 120 s.

| The pair was | T | Stall, s | [Return bound](../docs/security.md#returning-parties), s |
|---|--:|--:|--:|
| paused | 1 s | 0.36–0.54 | 1.17 |
| paused | 4 s | 0.76–1.12 | 1.67 |
| paused | 15 s | 2.1–2.7 | 3.5 |
| paused | 60 s | 5.4–6.3 | 11 |
| paused | 120 s | 11.1–11.6 | 21 |
| paused, and the payouts have UUIDs | 15 s | 2.2–2.4 | 3.5 |
| paused, and 30 submitters share the load | 15 s | 2.9, one return | 3.5 |
| paused, and the messages are 230 random bytes | 15 s | 5.3–6.0 | none |
| killed | 1 s | 1.14–**1.36** | 1.17 |
| killed | 4 s | 1.5, one run | 1.67 |
| killed | 15 s | 2.8–3.1 | 3.5 |

Those runs are of an earlier build. With the current build and an MTU of 60,000, the stall is 0.67 to 0.88 s for a pair that was killed for 1 s, and 1.5 to 1.7 s for one that was paused for 15 s.

In bytes, a paused pair needs about a second, and then the time for the frames that it has missed at 10 MB/s. A payout's frame has 59 bytes, or 82 with a UUID and an IBAN.

On 1 Gbit/s a party catches up at 500,000 to 580,000 payouts/s, which is about 70% of what its chain can apply. That is `BenchmarkCatchUp` in [`test/catchup`](../test/catchup), with a prepared backlog of 1.5 million payouts,
two other parties down, and 8 cores for all replicas and the packet emulator.

This network holds 40,000/s with a p99 of 510 to 641 ms. It held 45,000/s under 1 s in two of three runs. A file of 15,000 payouts takes 0.8 to 0.9 s.
A monitor's pass has a p99 of 390 ms while pairs pause and return.

| Overload of 90,000 to 225,000/s | p99 of accepted requests, s | Answered a second |
|---|--:|--:|
| one submitter | 1.0–1.9 | 43,000–55,000 |
| four submitters on four machines, with 1% loss | 1.1–1.6 | 56,000–60,000 |
| four submitters that saturate one machine, and send up to 1.3 s late | 1.7–**2.8** | 40,000–45,000 |

A quiet submitter beside those four has a p99 of 0.7 s. These overloads were measured before the parties granted [credits](../docs/reference/sdk.md#stalls-and-overload).
With credits, four clients offered 24,000/s to a cluster whose fourteen servers shared one core. Accepted calls had a p99 of 1.4 to 1.8 s with AVX-512, and up to **2.4** s with scalar arithmetic. With AVX2 it [can also exceed 2 s](bugs/overload-of-one-core.md). Each client got about a quarter of the receipts.

## The fast network

Each party has an 8-core machine and 1 Gbit/s, with an RTT of 30 ms and 0.1% loss each way. The MTU is 60,000. Four clients on machines of their own send 100,000 payouts/s in calls of 20, for 12 to 46 s.
The table leaves out the first 7 s of that load. They had a p99 of 0.7 to 2.1 s and no miss, except that one client was refused while its host withheld most of its CPU time. The [journal](fast-network.md) lists every run.

| Fault | Misses | Worst window, ms |
|---|--:|--:|
| None. | 0 | 259–320 |
| Two parties are killed. Four runs. | 0 | 552–1,154 |

A pair that returns after 15 s applies 550,000 to 840,000 payouts a second, and has caught up after 3.1 to 3.5 s. If another pair pauses 4 s after that return, no call is missed, and the highest p99 of a second is 744 to 864 ms.
The [journal](returning-parties.md) lists those runs, and three that failed on a host that withheld half of its CPU time. With an MTU of 1,500, on hosts that withheld 40% and more of their CPU time, an earlier build did not hold this rate.

With **four cores a party** and AVX-512, the next table has the same load for 30 s, and the leader and its successor are killed after 12 s. The MTU is again 60,000. The [journal](four-cores.md) lists every run.

| | Runs | Runs with a miss | Worst window of the other runs, with the first 7 s |
|---|--:|--:|--:|
| This version | 5 | **4** | **1,044 ms** |
| This version, with private payouts | 4 | **3** | **2,096 ms** |
| An earlier build, on other hosts | 3 | 0 | 592–**1,770** ms |
| The same, with private payouts | 3 | 0 | 775–**2,203** ms |
| The fourth version, on those hosts | 3 | **3** | |

**Four cores do not reliably hold this load.** With two parties down, every receipt needs the slowest of the others. In each of this version's runs with a miss, a host withheld 19 to 50% of the CPU time of such a party.
With 100 Mbit/s for each party, the first second of 30,000/s on an idle cluster had a p99 of 298 to 339 ms on one machine. On separate machines it had 767 to **1,465** ms, while a host withheld half of its CPU time.

## An evening cutoff

[`test/rehearsal`](../test/rehearsal) sent 40,080,000 payouts, one a call, through two gateways on the reference network, with spending limits, archiving and 500 monitors.
Pairs of parties, often the leader and its successor, lied, paused, were killed or lost power about every 40 s. There were also a wipe and a share refresh.
Each gateway shared eight cores with its load generator. The history checker found no violation. The p50 was 185 ms and the p99 701 ms.

**One gateway refused 789 calls, and the worst window was 3.4 s, above the promised 2 s.** Both fell into seven seconds in which its host withheld about half of its CPU time.
Every other second had a p99 under 1.9 s. The [journal](rehearsal.md) has every evening, including one that was stopped after 29,185 misses.

On one shared machine, three minutes of [such faults](../docs/design/testing.md#an-evening-on-one-machine) had 2,040,993 single calls, no miss and a worst window of 1,055 ms. A second run failed while other work saturated the machine.

## An upgrade

The benchmark [upgrades](../docs/upgrading.md) a cluster from the fourth version in 90 s, with half of the payouts through a gateway of that version. One party goes back, two lose their
disks, and the operators activate the new rules. Between the steps, two parties are killed or paused for 3 s. All servers and the load share 32 cores.

```sh
go test ./test/upgrade -run '^$' -bench RollingUpgrade -benchtime 1x
```

No run had a miss, in a million payouts each. The worst window was 244 to 775 ms. The slowest time is usually the start of the load, before any server is upgraded, which took one
run of an earlier commit to **1,380 ms**. Eight cores are too few for this benchmark, and had a worst window of 0.8 to 2.5 s. The [journal](mixed-versions.md#the-upgrade-at-12000-requestss) lists every run.

## One machine

All fourteen servers and the load generator share 32 cores and one disk. The messages are about 300 random bytes.

```sh
GOTOOLCHAIN=go1.26.8 GOEXPERIMENT=simd go build ./cmd/custody && DURATION=5s scripts/benchmark ./custody
```

| | Measured |
|---|--:|
| p99 on loopback, at 30 ms and at 80 ms, scalar arithmetic | 55–98, 140–226 and 292–431 ms |
| worst window of the [fault scenarios](fault-table.md) at 30 ms, scalar arithmetic | 323–531 ms |
| worst window of the fault scenarios at 80 ms, scalar arithmetic | 873–936 ms |
| CPU time for a signature, with the SDK and the generator, scalar arithmetic | 542–673 µs |
| highest rate with a p99 under 1 s, on a busy host | 60,000–64,000/s |
| a file of 15,000 payouts, and one of a million | 0.49–0.58 and 15–16 s |
| the gateway's CPU time for a single call | 284–297 µs |
| peak memory of a replica and of a signer | 485 and 138 MiB |
| bytes a payout into a party: the mean, and the busiest | 185 and 261 |
| bytes a payout out of and into the gateway | 1,197 and 724 |
| disk for a payout, without and with a UUID | 154 and 183 bytes |

On a host that withheld much of its CPU time, six scenarios at 80 ms failed. At twice the highest rate, the generator lacks CPU time, and accepted single calls take up to 3.3 s.

A gateway with two cores and TLS holds 12,000 to 16,000 single calls a second. At two to five times that, it answers 10,000 to 14,000 with a p99 of at most 1.1 s.
After an outage of 10 s at half its capacity, callers that time out after 2 s and [retry](../docs/reference/gateway.md#timeouts-and-retries) have all their receipts in 12 to 22 s on an idle machine.
In one run on a shared machine, they had not recovered when the load ended after 22 s.
One core of a gateway signs about 24,000 payouts a second in batches of 500 (`custody bench --via gateway --batch 500`). Offered 40,000, it answers as many with a p99 of 1.8 to 2.1 s, and refuses the rest.

Beside 10,000 [monitors](../docs/reference/bench.md) that each verified all parties' proofs every 10 s, the p99 at 12,000/s rose by 3 to 5%, from 210–226 ms to 219–237 ms. Those are three pairs of runs of 14 s on the emulated reference network, with all servers on 8 cores.
A quarter of the polls opened a new connection, which a replica with the systemd unit's descriptor limit avoids. The [journal](ten-thousand-monitors.md) has further runs, with increases of up to 10%, and one of 24% on a disturbed host.

A single retry or lookup of a recent payout takes 3 to 11% less CPU time than a new one, and a retry in a batch 1 to 11% more. For scattered older payouts at 3,000/s, a retry takes about a third more and a lookup about half more.
A lookup costs more still if the replica has not lately read another payout of the same envelope, as is usual in a long log.
Those are three runs, on 7 cores with AVX2 for recent payouts and on 8 with AVX-512 for older ones, of `custody bench --payouts --uuids --retries 1`, with `--history 4096` or `300000`, and with or without `--lookups`.
The journal has [the time of every command and route](command-times.md).

On the emulated reference network, 400 clients of 40 submitters that start at the same moment are all ready within 5.4 s, and have their first receipt within 5.8 s. They shared 8 cores with the cluster, in three runs of
`go test ./test/startup -run Together -v -submitters 40`.

## Many clients

The clients started together and sent 12,000 single calls a second in all, on the machines of the [fast network](#the-fast-network). Sixteen submitters shared them. No request was missed,
although the hosts of three parties withheld about half of their CPU time. The [journal](credit-rule.md#on-separate-machines) lists every run.

| Clients | p50, ms | The worst client's worst window, ms | The servers' CPU time for a signature, µs |
|--:|--:|--:|--:|
| 1 | 169 | 244 | 459 |
| 128 | 382–427 | 654–716 | 1,018–1,035 |
| 400 | 394–520 | 709–900 | 1,315–1,394 |

`scripts/benchmark ./custody clients` runs such loads on one machine. With 400 clients it saturates 32 shared cores, and calls are refused.

## A large namespace

The whole cluster and its clients ran on 32 cores with AVX2, with 2,000 independent keys. The load is private payouts over all derived keys. The column for ten million is one run.

```sh
go test ./test/membership -run '^$' -bench Namespace -benchtime 1x -keys 2000 -rate 12000 -rtt 30ms -namespace-size 1000000
```

| Derived keys | none | 1,000,000 | 10,000,000 |
|---|--:|--:|--:|
| `custody keys create` for all of them, with every proof verified | | 13.8–14.3 s | 145 s |
| from `POST /v1/keys` to that key's first receipt beside the load, the slowest of 300 | | 0.24–0.25 s | 0.26 s |
| a signer's start | 0.22–0.35 s | 0.18–0.22 s | 0.23 s |
| a share refresh | 8.2–8.4 s | 8.2–8.6 s | 10.1 s |
| a monitor's first pass for one key, or for another namespace of 100 keys | | 0.06 s | 0.07 and 0.08 s |
| a monitor's first pass for the large namespace | | 7.0–7.1 s, 53 MiB | 49 s, 64 MiB |
| `custody reconcile` for it, over the whole log | | 5.8–6.1 s, 179 MiB | not run |

On four cores, `custody keys list` printed a namespace of 490,000 keys in 2.1 s.

The next table compares the replicas' costs, in three alternating runs on 32 cores at 30 ms. All keys have a daily limit. Of the ten million, a million scattered ones have signed and get Zipf-distributed traffic.

```sh
GOEXPERIMENT=simd go test ./test/manykeys -run '^$' -bench . -benchtime 1x -timeout 0 -dir /tmp/keys -derived-keys 10000000 -duration 12s
```

| | 2,000 independent keys | 10,000,000 derived keys |
|---|--:|--:|
| p99 at 12,000/s | 135–137 ms | 137–139 ms |
| the longest time without an answer, at that rate | 109–115 ms | 109–124 ms |
| the replicas' CPU time for a payout, at that rate | 231–252 µs | 261–279 µs |
| highest rate, with 128 concurrent batches of 500 | 100,000–108,000/s | 96,000–99,000/s |
| bytes that a replica writes for snapshots, at that rate | 0.1 MB/s | 2.2–2.3 MB/s |
| peak memory of a replica | 389–402 MiB | 1,814–1,838 MiB, and 2,162 while it created the keys |
| a killed replica counts again, with its files in the page cache | 0.36–0.50 s | 1.4–1.5 s |
| a party with an empty disk counts again beside 12,000/s, with no limit of bandwidth | | 8.7 s and 555 MB, in one run |

Each key had signed in at most two quarter hours. [Sizing](../docs/reference/sizing.md#keys) has the cost of a whole day's spending. Loading that larger state took 2.3 to 2.9 s on three cores, without a cluster.

## Approvals at the parties

The load is 12,000 single SDK calls a second that all need [approval](../docs/reference/governance.md#approvers), in three alternating runs on 32 cores with AVX2 and no network delay. The approver runs in the load's process.

```sh
GOEXPERIMENT=simd go test ./test/approvalload -run '^$' -bench . -benchtime 1x
```

| Payouts that one approval covers | 48 | 12 | 1 |
|---|--:|--:|--:|
| increase of the parties' CPU time over payouts within their limits | 1–3% | 4–9% | 64–84% |

## The approval service

`CUSTODY_FULL_TESTS=1 go test ./test/approvers -run none -bench Service -benchtime 1x` sends 12,000 single calls a second through a gateway for 20 s, with 30 ms between the parties. The table has three runs on 32 cores of an AMD EPYC with AVX2.
The [service](../docs/approvals.md) and its endpoint ran on the same machine, and the endpoint answered at once, so add their round trips.

| Each payout is | p99 | CPU time of all parties for a payout |
|---|---|---|
| within its key's limit | 159 to 167 ms, median 159 | 287 to 317 µs, median 287 |
| approved by an allowlist of a million accounts | 166 to 167 ms, median 166 | 307 to 321 µs, median 307 |
| confirmed by the endpoint | 166 to 173 ms, median 169 | 298 to 329 µs, median 311 |
| approved in a second round, because `ask_above` is too high | 292 ms, in one run | 499 µs |

## Processors

The [arithmetic](../docs/reference/deployment.md#vector-arithmetic) depends on the build and the processor. The table has that of all parties for one signature, from `BenchmarkStages` in `internal/crypto/frost` with 128 items,
as the best and the median of seven runs. All three are from one AMD EPYC with AVX-512, on which `GODEBUG` selected the backend.

| | Scalar | AVX2 | AVX-512 |
|---|--:|--:|--:|
| arithmetic, µs | 177–188 | 79–89 | 31–33 |

The next table compares this version with the fourth, in alternating runs. `custody dev` and `custody bench --payouts` shared the cores, with the data in memory, and each run of 10 s followed 4 s of the same load.
The goodput is that of an overload in calls of 20, at 110,000/s with AVX-512 and 90,000/s without it. On a processor with only AVX2, the fourth version has scalar arithmetic.
That machine was otherwise idle, while the one with AVX-512 was busy, and its `ed25519.Verify` took 42 to 61 µs. The [journal](goodput.md) lists every run, and each remaining cost.

| | Fourth version | This version | Ratio of the medians |
|---|--:|--:|--:|
| goodput on ten cores with only AVX2, six runs | 17,100–19,600/s | 36,800–41,700/s | 2.1 |
| goodput on eight cores with AVX-512, six runs | 43,500–53,300/s | 70,400–102,200/s | 1.7 |
| the same in three later runs | 48,000–53,100/s | 76,900–81,700/s | 1.6 |
| the same with `--uuids`, three runs | 37,300–40,100/s | 73,100–74,300/s | 1.9 |
| the same with `--uuids --private` | | 56,400–71,100/s | |
| CPU time at 12,000/s on 32 cores with only AVX2 | 590–612 µs | 357–371 µs | 0.59 |
| the p99 of those runs | 136–137 ms | 150–152 ms | |
| CPU time at 12,000/s on eight cores with AVX-512 | 260–319 µs | 171–201 µs | 0.64 |
| the same in three later runs | 266–281 µs | 186–211 µs | 0.75 |

A payout costs more as the request ID index grows: after two million payouts, the index took 5 µs more than in such a short run.

Private payouts through `POST /v1/payouts` cost the fourteen servers and the gateway 339 to 372 µs as 8,000 single calls a second, of which the gateway takes 162 to 177 µs.
At 16,000/s in calls of 100 they cost 197 to 230 µs, of which the gateway takes 44 to 52 µs. Both loads ran on the eight cores with AVX-512.

## Slow disks and hosts

Each cluster had its data in memory, a round trip of 30 ms, and ten cores at 12,000/s or six at 2,000/s. A seccomp filter delayed the fsyncs for 20 s. The ranges are of three runs, and none had a miss or a change of leader.
The processors waited for their host for 10 to 25% of the CPU time that they used. With 37 to 47%, [runs had misses](proposals-ahead-of-the-disk.md#real-processes).

| Fault | Payouts/s | Worst window | p99 from the fault's seventh second on |
|---|--:|--:|--:|
| every fsync takes 100 ms | 12,000 | 688–882 ms | 676–871 ms |
| two parties are killed, one's fsync takes 150 ms, and the two then restart | 12,000 | 1.41–2.32 s | 936–1,077 ms |
| every fsync takes 200 ms | 2,000 | 1.24–1.31 s | 1.22–1.24 s |
| every fsync takes 400 ms | 2,000 | 3.4–4.3 s | 2.4–4.2 s |

When each host stops for half of the time, for up to 1 s, the worst window at 2,000/s is 2.1 to 3.1 s, with at most one change of leader. One of six such runs had misses.

The [fault tests](../docs/design/testing.md#slow-disks-and-wrong-clocks) have the same faults as benchmarks. The filter delays concurrent fsyncs independently, which is kinder than a real disk.

## Separate machines and other systems

Each party has an 8-core machine, on links without loss or a limit. Five generators send payouts in calls of 20. [`benchmarks/competitors`](../benchmarks/competitors) runs CometBFT v0.40.1, which only orders, and
Tessera v1.0.4, which only logs, on such machines. Their figures are their best in any run.

| | custody | CometBFT | Tessera |
|---|--:|--:|--:|
| highest rate with a p99 under 1 s | 170,000/s | 57,500/s | 42,750/s |

That is one search with runs of 12 s. At 230,000/s no request was missed, and the p99 was 1.1 s. Separate signer machines did not raise the rate further.

Vault 2.0.1 Transit signs with whole keys. It ran as one in-memory node without TLS, alternating with custody on the [eight cores with AVX-512](#processors), which the load generator shared.
So all seven parties together sign about as many payouts as that node does with its audit log, and a third fewer than it does without.

| | custody | Vault with a file audit log | Vault without one |
|---|--:|--:|--:|
| payouts a second in calls of 20, in six runs | 70,400–102,200 | 69,000–86,100 | 118,100–133,800 |
| the median of those | 82,400 | 78,300 | 126,300 |
| the servers' CPU time for one of 8,000 single HTTP calls a second | 339–372 µs | 596–632 µs | not run |

## A long log

The whole cluster ran on one disk, with a round trip of 30 ms and 1 Gbit/s. The index and the old entries were evicted from the page cache each second. The filters had 2 MiB, which is to 10^8 entries what 8 GiB are to ten years.
One party lost its disk while two others sent it false data. As soon as it counted again, two more were killed, so that every receipt needed it. Old IDs are retries and conflicts of random entries, and every answer was right.

```sh
for B in Extend Load Rejoin; do
  GOEXPERIMENT=simd go test ./test/largelog -run '^$' -bench $B -benchtime 1x -timeout 0 -dir /tmp/log -requests 100000000 -payouts -filter-mib 2 -rate 6000 -bandwidth 1000 -duration 10s
done
```

This table has the range of three alternating runs on four cores of a busy host, with `-rate 1000 -complete=false` and without `-payouts`.

| Entries in the log | 10^6 | 10^7 | 10^8 |
|---|--:|--:|--:|
| the party with an empty disk counts again | 1.5–1.7 s | 1.5–2.2 s | 1.6–2.2 s |
| a killed replica counts again | 0.39–0.56 s | 0.44–0.58 s | 0.69–1.04 s |
| index reads for each fresh ID | 0.02–0.03 | 0.89–0.91 | 1.02–1.03 |
| peak memory of a replica; while one fetches the log | 240–264; 321–353 MiB | 253–266; 350–391 MiB | 269–308; 343–407 MiB |
| p99 of seven parties, beside 2% of old IDs and 500 monitors | 213–304 ms | 304–471 ms | 273–695 ms |
| p99 while every receipt needs the new party | 147–281 ms | 228–278 ms | 219–295 ms |
| the same with 2% of old IDs | 200–217 ms | 270–317 ms | 249–326 ms |

At 10^6 the party has its index within seconds. Until then it asks its peers about each envelope, which takes one round trip, or two for an old ID.

With 10^8 payouts, 32 cores and 6,000 requests/s, the party had its index after 163 s and was complete after 235 s, in one run. The p99 was 262 ms during that time, and 281 ms with 2% of old IDs.
A second run had 16 cores, and shared its disk with a second cluster: the index took 176 s, and the last block arrived after 234 s. That second cluster, with 10^7 payouts, had a p99 of 2.9 s in one run, so give each party its own disk.
From its own archive, a store restored the index of 10^8 entries in 37 to 55 s on four cores, without payouts (`BenchmarkArchive` in `internal/replica/storage`, with `-segments 96`).
[Sizing](../docs/reference/sizing.md#ten-years) extrapolates to larger logs.

With 10^8 payments in its ledger and eight cores, `custody bank accept` takes 72,000 to 80,000 receipts a second, or 38,000 if its index is not cached.
That excludes its consistency proofs, one for each distinct checkpoint. A payout file has few, but receipts of single calls can have one each: 3,418 of them took about 1.6 s on one machine.

[Private payouts](../docs/reference/private-payouts.md) take about 1.25 times as long as others in `custody sign`, at the gateway and in `custody bank accept`, and the worst of five runs took 1.41, 1.25 and 1.55 times as long.
That is `BenchmarkPrivatePayouts` in [`test/clients`](../test/clients), with 100,000 payouts and the whole cluster on three cores of a busy host. One run with a million had the ratios 1.09, 1.09 and 1.20. Their frames are 7% smaller.

`BenchmarkFiles` in the same package took a million payouts of one key through each format, with the whole cluster on 32 cores with AVX2 and a busy host. The CSV files ran once, and pain.001 twice.

| Seconds | `sign` | `sign` again | `bank accept` | `bank export` | `bank return --file` |
|---|--:|--:|--:|--:|--:|
| CSV | 26.6 | 17.4 | 6.7 | | |
| CSV with a scheme | 23.9 | 17.3 | 7.2 | | |
| pain.001 | 23.0–27.1 | 19.9–22.5 | 7.1–7.7 | 8.4–11.4 | 14.9–18.6 |

`custody sign` needed at most 643 MiB, and the returns 1,447 MiB. On an idle machine of that kind, it signed **ten million** CSV rows on 2,000 keys in 151 to 167 s, with 1.3 GiB (`-rows 10000000 -formats clear -commands sign`).
Their receipts need about 24 GB of disk.

## Added to that page later

The first paragraph belongs to the overloads, and the second to the slow disks.

With credits, four clients offered 24,000/s to a cluster whose fourteen servers shared one core. Accepted calls had a p99 of 1.4 to **2.6** s with AVX2, and [exceeded 2 s](../docs/known-issues.md#overload-of-a-very-small-cluster) in 5 of 48 runs. Each client got about a quarter of the receipts.

On an idle host, the second row's worst window was 0.92 to 1.15 s in six runs on 32 cores. On ten cores it was 0.90 to 1.73 s in 54 runs of several builds, and [over 1.5 s in three](one-slow-disk-of-five.md).
