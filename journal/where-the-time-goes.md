# Where the time goes

## Questions

1. At the full size of the [target](target-rehearsal.md), how long does each phase of a request take, how far is that from the hardware's limit, and which machines are last?
2. At which rate does that cluster fail, and what sets it?

One machine cannot answer these. The parties alone need 56 cores, and 400 clients [saturate 32 shared cores](credit-rule.md#on-one-machine) at an eighth of the rate.

## Method

The job is 100,000 private payouts a second on a million keys with limits, beside 10,000 monitors. 400 SDK clients send 90,000 in calls of 20, and four gateways take 10,000 as single calls.
The 19 machines and the links are those of the [rehearsal](target-rehearsal.md#method). No party lies here, and every receipt is verified a second time. No run had a wrong answer.

The production build had temporary tracing, which logged the time of each step for a quarter of the envelopes, in every process. The clocks differed by up to 57 ms.
So each client's offset to each party comes from the least delay in both directions, whose mean was 15.0 ms, as the links were set. Shares of CPU time come from `/proc` and from profiles of 10 s.

**The hosts decide much.** `ed25519.Verify` took 73 to 90 µs, and a host withheld between 0 and 70% of a machine's CPU time, changing within a minute. So the tables have two runs.

| | Busy hosts | Quiet hosts |
|---|---|---|
| build | `5f417dd0` | that with the [four changes](#changes) |
| traced seconds | 15 to 52 of 65 | 10 to 27 of 40 |
| steal time of the seven parties, % | 20, 10, 11, **40**, 6, **24**, 8 | 1, 3, 3, 1, 2, 12, 1 |
| misses | **366,472** of 6.5 million | 0 of 4 million |

The difference is the hosts, and not the changes: on quiet hosts `5f417dd0` had almost the same latency.

## A request

Times are in ms, for the SDK clients. A phase ends when the party that a receipt needs has finished it. "Slowest" is the mean of that phase in the slowest 1% of the requests, so that column adds up.
The limit counts 15 ms for each of the six network delays, 0.5 ms for each fsync, and an estimate from the [benchmarks](roofline.md#fsyncs-and-serial-time) for one block of 1,000 payouts or one job of 90.

| Phase | Ends when | Limit | Quiet: p50 | p99 | Slowest | Busy: p50 | p99 | Slowest |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| client queue | the envelope is encoded | 0 | **203** | 445 | 421 | 237 | 1,084 | 1,261 |
| dissemination | half of the parties have it in the mempool | 15 | 19 | 41 | 25 | 24 | 74 | 39 |
| ordering: proposal | the leader proposes it | 0 | 6 | 75 | 37 | 78 | 267 | 137 |
| ordering: votes | five parties have finalized it | 46 | 55 | 76 | 58 | 134 | 417 | 281 |
| apply | five have applied it | 1.2 | 6 | 52 | 18 | 77 | 378 | 175 |
| checkpoint | half have five cosignatures | 15.5 | 17 | 26 | 21 | 30 | 120 | 52 |
| signing | the last signer has answered | 0.3 | 14 | 104 | 55 | 96 | 823 | 386 |
| return | the SDK has all shares, also those of a repeated session | 15 | 18 | 66 | 32 | 21 | 1,111 | 534 |
| aggregation and verification | the signatures and proofs are verified | 0.3 | 0.6 | 7 | 2 | 0.6 | 5 | 1 |
| log key | the checkpoint has its signature | 0 | 0.1 | 67 | 23 | 0.1 | 387 | 108 |
| **after the client queue** | | **93** | **146** | 319 | | **537** | 1,992 | |
| **all** | | **93** | **361** | **646** | 692 | **789** | **2,638** | 2,974 |

The busy run's figures leave out the refused calls. A gateway's envelopes had the same phases. Its queue had a p50 of 107 ms, because it fills an envelope of 512 before the granted gap ends.

So on quiet hosts a request takes 3.9 times the limit, and 1.6 times once it has left the client. **The largest gap is the client queue.** It is the gap of up to 450 ms that the parties ask of 400 clients, and which still leaves them 1,000 envelopes a second.

## The machines

These are the medians over all envelopes of the time since the envelope was sent, in ms. With seven parties, 90% lies between the sixth and the last, so the table has the sixth. The long tail is from there to the last.

| The party has | Quiet: half | Sixth | Last | Last, p99 | Busy: half | All but one | Last | Last, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| received the envelope | 17 | 19 | 22 | 67 | 20 | 29 | 44 | 202 |
| put it into the mempool | 19 | 21 | 27 | 102 | 23 | 43 | 79 | 361 |
| finalized its block | 80 | 82 | 88 | 199 | 233 | 250 | 290 | 849 |
| applied it | 86 | 91 | 107 | 244 | 276 | 340 | 408 | 1,097 |
| five cosignatures | 105 | 107 | 115 | 250 | 378 | 393 | 431 | 1,097 |
| its shares, among the signers only | 108 | 112 | 122 | 275 | 423 | 447 | 489 | 1,384 |

The busy columns cover six parties. **Party 4 was really the last**: its blocks waited 0.8 s to be applied, with a p99 of 3.3 s, and the clients had released most envelopes by then.

**Why the last were last.**

- **A slower machine.** The party with the most steal time was the last to apply in 33% of the envelopes on quiet hosts. Among the six on busy hosts it was in 43%. No fault was injected, and all parties apply the same blocks.
- **More work.** On quiet hosts the last signer was most often one of the two that signed the most: 3,400 and 3,700 of the traced jobs, against 1,300 for the slow machine.
- **Waiting for others.** On busy hosts, 488 of 8,874 envelopes took over 700 ms after their outcome. 330 of them had a signer whose outcome some client had missed within the last 0.4 s, although only 15% of all had one.
  Under saturation such a session is replaced only after three times the slack, which was about 1.1 s.

## What the parties did

The table has shares of a party's eight cores. It is the mean of the parties that kept up: five on busy hosts, and six on quiet ones. The parts in cores come from the profiles.

| | Quiet, % | Busy, % | Of which, in cores on busy hosts |
|---|--:|--:|---|
| computing in the replica | 22 | 23 | parsing and checking 0.34, garbage collection 0.26, the ID index 0.26, applying 0.25, the relay 0.19, protobuf 0.15, consensus 0.14, pings 0.12 |
| computing in the signer | 15 | 21 | checking packages 0.78, nonces 0.40, the gate and shares 0.26, the log key 0.12, choosing a task 0.10 |
| sending and receiving | 25 | 23 | sockets and TLS 0.59, monitors 0.12; and 1.1 outside both processes, mostly in the tunnels that emulate the links |
| disk | 5 | 4 | writes and fsyncs 0.22, and 0.08 idle during I/O |
| waiting for the host | 2 | 11 | |
| idle | 32 | 17 | Requests wait for the network or a client's gap. |

Idle cores do not mean that nothing waits. A runnable thread lacked a core for 31 to 48% of the time on quiet hosts, and 52 to 55% on busy ones (`/proc/pressure/cpu`), because the work of a block arrives at once.
A party received at most 206 Mbit/s, sent 176 and wrote 44 MB/s, and its disk was busy for 25 to 38% of the time. The clients' machines were 35 to 50% busy without their steal time, and the second verification was almost half of a client's work.

## The highest rate

These single runs of 30 s followed the busy run on its machines, with `5f417dd0`. The answers a second include the gateways'. "Steal" is that of the three worst parties.

| SDK clients | Offered | Answered a second | The SDK clients' p50, ms | Cores of all replicas and all signers | Steal, % |
|--:|--:|--:|--:|---|---|
| 400 | 70,000 | 69,600 | 466 | 17.7 and 8.3 | 53, 24, 21 |
| 400, without monitors | 100,000 | 98,500 | 674 | 18.8 and 11.0 | 44, 24, 24 |
| 400, and signers at a lower priority | 100,000 | 97,700 | 745 | 19.7 and 10.6 | 40, 38, 12 |
| 400 | 100,000 | 81,400 | 1,274 | 18.7 and 9.6 | 51, 46, 33 |
| 400 | 150,000 | 82,200 | | 19.4 and 10.3 | 59, 37, 20 |
| 16 | 100,000 | all | 313 | 16.5 and 7.7 | 52, 33, 31 |
| 16 | 150,000 | 98,900 | | 16.9 and 12.4 | 43, 38, 34 |
| 16 | 200,000 | 112,600 | | 17.6 and 12.3 | 53, 36, 30 |

On the second machines, one run of 20 s offered 160,000/s from 400 clients, with a trial of later credits. Five parties had at most 3% of steal time, and the cluster answered 148,000 a second. Its servers used 34.6 cores.

**The limit is the CPU time of the fifth fastest party.** Two starved hosts cost nothing but their share of the signing. A third sets the pace of every block and checkpoint. No link or disk was half full.

By the [floor of 36 µs](goodput.md#what-remains) a signature, which includes the client, 56 cores could sign over 1.5 million payouts a second. The links would then be the limit, at about 540,000 for the measured 230 bytes a payout into a party.
The servers took 270 µs a signature on quiet hosts, against 78 in a saturated cluster on one machine. A nonce took 2.6 to 4.6 µs here with all eight cores busy (`BenchmarkStages`), against 2.3 there.
So slower cores explain less than half of that. The rest is spread over the whole profile, and I did not explain it.

## Changes

Three changes save CPU time. Each gain is that of its own functions in the profiles of the two traced runs, in cores of one party.

| Change | Before | After |
|---|--:|--:|
| The signer's scheduler reads the pools' counts without their locks. | 0.10 | 0.03 |
| A ping reads running totals, instead of summing 400 clients' load. | 0.12 | 0.04 |
| A checkpoint wakes only the submissions and jobs that it covers. | a quarter of all wake-ups | not traced |

The fourth [chose a party last while its outcomes lagged](#avoiding-a-party-whose-outcomes-lag), and was removed again. The builds then alternated on a second set of machines, for 40 s each. The table leaves out each run's first 10 s.
The p99 is the median over all seconds and load generators of the SDK clients.

| Build | Misses | p50, ms | p99, ms | Cores of all replicas | Of all signers | Steal of the three worst parties, % |
|---|---|---|---|---|---|---|
| `5f417dd0` | 180; 0; 0 | 406; 439; 375 | 688; 767; 635 | 17.2; 18.0; 18.7 | 9.2; 9.3; 9.2 | 60, 11, 8; 51, 17, 15; 23, 5, 4 |
| the first three changes | 0; 0; 0 | 406; 398; 410 | 709; 661; 674 | 17.3; 18.0; 18.3 | 8.5; 8.7; 8.7 | 45, 21, 4; 19, 18, 17; 33, 11, 10 |
| all four | **360**; 0; 0 | 581; 402; 364 | 1,087; 667; 616 | 17.8; 18.0; 18.3 | 8.7; 8.5; 8.6 | **57, 45, 31**; 24, 21, 15; 10, 4, 4 |

The signers save 6%. The replicas' gain is lost in a rise of 9% between the first and the last run of one build, presumably from the index of a longer log. The latency follows the hosts, and shows no gain.

### What gained nothing

These settings of the temporary build alternated on the same machines, in two runs of 30 s each. The SDK clients had no miss. None lowered the CPU time by more than its noise, so none was built.

| Setting | Cores of all replicas | The parties' machines are busy, % | p50, ms | Steal of the three worst parties, % |
|---|---|---|---|---|
| none | 17.4; 18.1 | 61; 60 | 364; 448 | 29, 11, 5; 34, 32, 29 |
| a block every 25 ms instead of 10 | 18.0; 17.6 | 60; 58 | 402; 435 | 44, 18, 8; 54, 25, 18 |
| at least 8 ms between the spool's fsyncs | 17.6; 19.8 | 61; 63 | 371; 466 | 11, 10, 8; 48, 20, 18 |
| `GOGC=200` in every process | 18.1; 18.4 | 62; 62 | 386; 414 | 37, 21, 12; 29, 24, 16 |

So my guess that the blocks cost much at this rate was wrong.

### Avoiding a party whose outcomes lag

A client learns that a party is slow only by giving it a job, and tries again after each penalty. One of 400 clients sends two envelopes a second, so I expected those trials to set its p99, as the busy run's tail suggested.
The commit "Choose a party last while its outcomes lag" marked a party whose outcome came over 100 ms after the fifth, and chose it last until one was timely.

Six alternating runs with one party confined to two cores showed only the hosts. Without the rule they had 5,457, 631,032 and 47,956 misses after the first 10 s, and with it 156,563, 151,783 and 166.
So I ran both kinds of client at once, one process of each on every client machine. The figures are without the rule, and then with it.

| Slow parties | The SDK clients' misses | p50, ms | Median p99 of a second, ms |
|---|---|---|---|
| one on three cores, and two hosts with 42 and 62% of steal time | 235,000; 159,040 | 1,408; 1,300 | |
| two hosts with 33 and 38% | 940; 3,440 | 610; 586 | 1,154; 1,120 |
| one on three cores | 0; 0 | 422; 414 | 709; 701 |

That is at most 3% of the p99. A party that lags for long is reported as not caught up, and gets no jobs anyway. The rule would also have hidden a slow party from the alert on its standing, so the next commit removes it.

## What stands in the way

- **The client queue, 203 of 361 ms.** Halving the gap would save 100 ms, and double the envelopes. The step from 16 clients to 400 already costs the servers a quarter more CPU time, 24.2 against 29.8 to 30.5 cores. CPU time is what fails first, so I kept the gap.
- **No function is worth more than a few percent.** The largest part of a party's work, checking the signing packages, is a tenth of its cores. It is vector arithmetic on jobs of about 70 items.
- **A party that has fallen behind counts as a third fault.** In one run a host withheld 38% of party 3's CPU time, and that party was at least 3.6 s behind when two others were killed. Nothing was signed for 5 to 7 s, and the cluster then stayed overloaded
  for the remaining 12 s, with 1,320,180 misses in all. With two faulty parties, 100,000 payouts/s need five hosts that each withhold less than about a third.
- **Gateways that start together with 400 clients refuse calls** for about 5 s, in 8 of the 17 runs on the second machines that had no slow party. The credits [have changed since](bugs/gateway-starts-with-many-clients.md), and the last two rehearsals started without a refusal.

## After the gap follows the load

These two runs had 100,000 payouts/s from 400 clients, with [that method](envelope-gap.md#method) and temporary tracing of a quarter of the envelopes in the clients. They leave out the first 6 s of 20. No run had a miss or a wrong answer.
The limit is the same 93 ms. A signer's outcome now travels with its results, so the client sees fewer phases. Times are in ms, and "slowest" is the mean over the slowest 1% of the requests.

| Phase | Limit | Quiet: p50 | p99 | Slowest | Busy: p50 | p99 | Slowest |
|---|--:|--:|--:|--:|--:|--:|--:|
| client queue | 0 | **46** | 212 | 97 | 63 | 332 | 280 |
| from the envelope to the third outcome | 93 | 134 | 281 | 305 | 208 | 371 | 281 |
| from there to the receipts | 0.3 | 20 | 126 | 96 | 57 | 261 | 187 |
| **all** | **93** | **218** | **420** | 498 | **355** | **693** | 748 |
| time until half of the parties had answered | | 137 | 298 | 319 | 214 | 377 | 293 |
| until the sixth | | 145 | 334 | 347 | 245 | 445 | 366 |
| until the last that answered before the receipts | | 154 | 349 | 377 | 250 | 451 | 378 |

On quiet hosts the parties had a steal time of at most 4%, and on busy ones two had 57 and 41%. The clients' machines lost up to 50 and 25%. The p50 is now 2.3 and 3.8 times the limit.
The parties' own metrics give these means for the quiet run.

| Stage of a party | Limit, ms | The five fastest | The sixth | The last |
|---|--:|--:|--:|--:|
| from the envelope to its applied block | 47 | 88 to 95 | 101 | 114 |
| the wait for five cosignatures | 15.5 | 17 to 24 | 12 | 7 |
| signing | 0.3 | 6 to 12 | 12 | 11 |

| Share of a party's cores, % | Quiet | Busy, the five that kept up |
|---|--:|--:|
| computing in the replica | 26 | 26 |
| computing in the signer | 13 | 16 |
| both in the kernel, mostly for sockets and the disk | 9 | 8 |
| outside both, mostly in the tunnels that emulate the links | 20 | 18 |
| waiting for the disk | 3 | 2 |
| waiting for the host | 2 | 6 |
| idle | 28 | 23 |

**Why the last were last.** The last party had a slower processor: its replica needed 43% of its cores for the same blocks, against 28 to 36. A session was repeated for 9% of the envelopes, and for 26% of the slowest; on busy hosts for 16 and 58%.

**What stands in the way.**

- **Bursts on shared cores.** A runnable thread lacked a core for 32 to 47% of the time, although a quarter of the cores were idle. Ordering so takes 91 ms instead of the 59 of one client.
- **The queue and that time trade against each other.** Sixteen clients have a p50 of 172 ms at this rate, with a tenth of the envelopes. The remaining 46 ms of queue would need 5,000 envelopes a second, or eight more cores.
- **200,000/s** take 42 to 45 of the 56 virtual cores, of which the tunnels have 9. A second host with some steal time then overloads the cluster.
- **A returning party** must apply 1.9 million payouts within 4.7 s. The faster of the pair needed 3.8 to 4.6 s, and the one with the slow processor 6.8 to 7.9 s, in both builds. The five then have about 30% of spare capacity for the backlog of the stall.
