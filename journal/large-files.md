# A file of ten million payouts

**The goal** is 2 minutes on one machine, in under 2 GiB. The whole cluster shares that machine with `custody sign`. **The time is missed.**

## Result

`BenchmarkFiles` ran at `0d76e63d` on 32 idle cores with AVX2, with 2,000 unevenly used keys.

| Run | `custody sign` | Its peak memory | CPU time of the whole machine |
|--:|--:|--:|--:|
| 1 | 166.5 s | 1,306 MiB | 3,162 s |
| 2 | 151.2 s | 1,362 MiB | 2,930 s |
| 3 | 163.9 s | 1,358 MiB | 2,973 s |

About 295 µs a row on 32 cores is a floor of 92 s, and validation must end before the first row is sent.

## Where the time goes

These figures are for 1.5 million rows at `71c871a`, on such a machine.

- Validation takes 2.8 to 3.6 s, which extrapolates to 22 s. Two serial stages limit it: reading takes 0.9 µs a row, and the table of request IDs with the spool 1.5 µs.
  Half of that is cache misses and copies, so we estimated a gain of 6 s from a flat table, and did not build it.
- A row costs the replicas 70 to 79 µs, the signers 104 to 111, the gateway 58 to 63 and the command 45 to 56. A third of the command's time verifies receipts, and another third decodes their JSON.
- A receipt has 2.4 kB, so the command writes 24 GB.

## A wrong guess

We expected the 16 calls in flight to be the limit. Each of three runs signed one file with 16, 32 and 64 of them, in that order.

| Calls in flight | Seconds |
|--:|---|
| 16 | 34.8 on a disturbed host, 20.8, 22.7 |
| 32 | 26.5, 21.4, 19.9 |
| 64 | 20.6, 20.5, 19.6 |

The gain is at most a tenth, and the order confounds it. The parties let a client exceed its grant by 16,000 credits, so the command keeps 16 calls.

## The whole file beside the hardware's limits

One run of ten million rows at `a65254a5`, on 32 idle cores with AVX2, took **153 s** and 1,354 MiB. A script read each process's CPU time every 8 s, so the boundaries of the phases are interpolated, to about 2 s.

| Phase | Seconds | Busy cores | CPU time, s | The limit for that work |
|---|--:|--:|--:|---|
| validation | 21 | 4 to 5 | 95 | 3 s on 32 cores, and 15 s for its slower serial stage |
| signing | 119 | 24 | 2,920 | 91 s on 32 cores |
| after the last receipt | 13 | 0 | about 0 | none, if it overlapped the signing |

While signing, a row cost the replicas 89 µs, the signers 101, the gateway 56 and the command 47. The rate was steady at about 84,000 rows a second.

In the last phase no process computed, and two to four cores waited for the disk. The command syncs its output only once, at the end. `dd` wrote and synced 4 GiB at 2.1 GB/s on that disk, which gives 11 s for 24 GB.
So that phase is most likely this one `fdatasync`, although it was not traced. Starting the writeback during the signing should remove it, and was not built.

With this CPU time for a row, the floor is 94 s. The goal of 120 s needs both that writeback, and 29 busy cores in place of 24 during the signing. Why a quarter of the cores stay idle is not known: more calls in flight gained at most a tenth, as above.
