# The worst window with one slow disk among five parties

## Problem

In the scenario `slow-disk-of-five`, two parties are killed, a third one's fsyncs take 150 ms, and the two later restart. At 12,000/s and a round trip of 30 ms, the goal is a worst window under 1.5 s.
[Three runs on a busy host](proposals-ahead-of-the-disk.md#real-processes) had 1.41, 1.57 and 2.32 s, and did not show which step was slow.

## Measurements

These runs had an otherwise idle machine with 32 cores, and their data in memory. None had a miss or a term change.

```sh
go test ./test/faults -run - -bench 'Faults/^slow-disk-of-five$' -benchtime 1x -rate 12000 -rtt 30ms -tap=false -fault-duration 20s
```

| Cores for the cluster and its load; fault | Runs | Worst window |
|---|--:|---|
| 32; 20 s | 6 | 918 to 1,154 ms |
| 10, beside a small cluster on other cores; 20 s | 6 | 909 to 1,044 ms in five, and **1,735 ms** |
| 10, three such clusters at once; 12 s | 24 | 899 to 1,153 ms in nineteen, and 1,421 to 1,464 ms in five |

So 35 of 36 runs met the goal, and all kept the promise. In the runs of 20 s, the p99 from the seventh second on was 876 to 956 ms.

## Cause of the slower runs

It is the onset, and not the restart or consensus. The latency rises from 140 to 780 ms, so the calls in flight must rise from 1,700 to about 9,500. A local build sampled the client's grant every 300 ms.

| Run | Grant after 0.3, 0.6 and 0.9 s | Waiting calls after 0.9 s | Idle CPU time then |
|---|---|--:|--:|
| a typical one | 6,600; 12,300; 18,200 | 0 | 53% |
| a slower one | 5,500; 5,700; 5,700 | 4,000 | 74% |

In each of the four slower runs whose trace I read, the party with the slow disk counted a client as saturated at the onset, and the grant stayed flat for about a second. A sign of a queue ends [slow start](credit-rule.md), and a measured grant grows only with deliveries.

## A change that helps only in the model

My guess was that the repeated sessions of the killed signers give one high sample of the queueing delay, which no delivery corrects while the commits slow down. The queue model showed that effect.
So slow start ignored the sample once the oldest commit had waited for twice the last commit wait plus that delay. In the model, the longest call fell from 1.10 to 0.82 s.

Real processes did not confirm it. Both builds also had the changes to the credits that were then in progress, and alternated with three clusters of ten cores at once.

| Build | Worst windows of twelve runs |
|---|---|
| without the change | 908 to 1,119 ms in eleven, and 1,339 ms |
| with it | 908 to 1,003 ms in ten, and **1,683 and 1,700 ms** |

The grant stayed flat in those two runs as before, so the change has no measured gain on real processes. Commit `c44d5e7b` had it in `computeSlowStartLimit`, and a later one removed it.
The other sign of a queue is the estimated wait for processors, whose mean keeps its value for about a second without new samples. I did not trace it.
