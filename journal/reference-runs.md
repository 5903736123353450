# Returning parties on separate machines

The [packet emulator](packet-emulator.md) shares its cores with the cluster, so every result of the [new catch-up](transfer.md) was confirmed on
separate virtual machines.

## Method

Each party had four cores, and the load generator eight. The network was the reference one: 30 ms RTT, 0.1% loss each way, an MTU of 1,500, 100 Mbit/s a party.
The servers ran as an unprivileged user with default settings, and the kernel allowed only CUBIC and Reno. `test/schedule/runschedule` paused the processes and sent 12,000
payouts/s through the SDK, with 1% retries and 0.1% conflicts. Each run began with a fresh copy of one cluster. The tunnels between the machines use their cores,
and the hosts are shared, so "steal" is the highest share of steal time on any machine of a run.

## While the design changed

These are single runs of 60 to 90 s. Commit 6d969cb's catch-up stalled for 8.0 s after a pause of 15 s and missed 79,123 requests. With pairs paused for 15 s
of every 19 s it missed 38,539. The two later builds missed none, except for 48,234 refusals during the stall after 120 s.

| Schedule | Figure, ms | First build with the transfer service | Half an hour later |
|---|---|--:|--:|
| return after 1, 4 and 15 s | stall | 538, 969, 2,307 | 445, 840, 2,775 |
| return after 60 and 120 s | stall | 5,330, 10,673 | |
| return after 15 s, with UUIDs | stall | 2,530 | |
| return after 15 s, with random messages of 230 bytes | stall | | 5,700 |
| pairs for 15 s of 19 s | worst window | 310 | 382, with 500 monitors |
| random pairs every 0.3 to 1 s | worst window | 1,225 | 974 |
| disjoint pairs every 2 to 4 s | worst window | 1,465 | 1,087 |
| random pairs every 2 to 4 s | worst window | 1,618 | 1,524 |
| a slow third party | worst window | 394 | 444, with 500 monitors |
| two lying leaders | worst window | | 339, 379 |
| 1% loss; 500 IOPS; distances of 2 to 80 ms | worst window | | 310; 552; 575 |

Random messages are not packed, and a party needed about 0.7 s plus the time for the missed frames at 11 MB/s. That is why the bound is stated for payouts, and in bytes.

## Several submitters

Four submitters at twice the capacity had an accepted p99 of 4.9 s, and 30 submitters needed 6.0 s to return after 15 s. Each SDK had sized its window
as though it were alone. After the parties began to report the load of the other clients (commit 312e730), single runs of 15 to 30 s gave:

| Generators | 4 submitters at 90,000/s: accepted p99, goodput | 30 submitters: p50 and p99 | 30 submitters: stall after 15 s |
|---|---|---|---|
| all on one 8-core machine | 6,200 ms, 16,989/s | 221 and 500 ms | 3,422 ms |
| on four machines | 1,262 ms, 40,070/s; 1,339 ms, 37,907/s | 198 and 295 ms | 2,593 ms |

In the first row the generators were 5.6 s late, on a machine with 41% steal time. The earlier 4.9 and 6.0 s were also measured with one such machine, and I did not
record their lateness. So a part of them was probably the generator's, although the window's defect was reproduced separately.

## The load generator on these machines

A short rehearsal through two gateways collapsed before its first pause. The steal time of the generator's machine rose from 0 to 30% and then to 60%, while the
gateways and parties became idle. Each late call keeps a goroutine and its buffers, fresh memory is expensive in these virtual machines, and the process grew to 9.5 GB.
With one HTTP call a request, the generator and the checker had used 58% of eight cores before that. The same feedback may explain the
[unexplained interval](rehearsal.md) of the second rehearsal.
