# Final check with power loss, archives and an upgrade

A model that wrote none of the service made this check, on production builds from `cb58134d` on. It is no human audit. It found no wrong answer and no lost data.
It found two latency bugs, after a [disk stall](bugs/disk-stall-prolongs-timeouts.md) and in [a joiner's queries](bugs/joiner-repeated-queries.md). Both are fixed.

## Promises and method

The recorder and the rules of the [previous check](final-check-derived-keys.md) apply to every run. Each signature is verified with `crypto/ed25519`. These faults and rules are new.

| Promise | Fault | Rule | Shown to fail by |
|---|---|---|---|
| What a party has cosigned is on its disk. | Each data directory is a FUSE file system. An fsync takes 4 to 12 ms and covers only its own file as of its start. A power loss discards 10 to 100% of the other sectors and names. | The party restores at least the largest size that it has cosigned, and a quarter of the images must pass `custody store check`. | disks that ignore fsync, which broke 12 rules; a corrupted record |
| No vote is sent before it is durable. | the same | No party reports `stale` after a power loss. | the same disks; disks that keep only the last writes of the vote log unsynced |
| An upgrade keeps all promises, and the rules start once. | The guide's steps from `9c60989`, with one party going back. Power losses and wiped disks lie between the steps, and in the activation. | No party reports the wrong rules. | a corrupted record |
| A false archive gives no wrong answer, and delays no new payout. | Archives fail, hang, vanish, flip bits or read from another offset. | Retries, conflicts, cancellations and lookups of the oldest IDs are right. New single calls have a p99 under 2 s. | three corrupted records |
| A service approves only what its endpoint confirms, and a failure is no refusal. | Two services are killed or paused. Their endpoints approve everything in late, truncated, misnumbered or failed responses. | An approved entry needs both confirmations of its ID and amount. `approval_required` needs a denial. | two corrupted records |
| Clocks and slow disks cost only time. | Clocks step by up to an hour. Fsyncs take up to 6 s at two parties, or 50 to 150 ms at all. | the earlier rules | |

The archive runs used a build with `RetainedBlockCount` at 512, and logged their first million entries with a clock three days behind. They deleted entries, but no blocks.

## Runs

Most runs had four to six shared cores at 85 to 100%. The latency is the worst p99 of signing in 10 s with five healthy parties. The last column has every broken rule.

| Faults | Requests/s | Receipts | ms | Broken rules |
|---|--:|--:|--:|---|
| leaders, changing pairs and gateways | 3,118 | 118,871 | 1,067 | none |
| Byzantine leaders, seed 9508 | 2,926 | 164,935 | **refusals** | latency; a stall of 4.1 s during `flood`; two errors of the recorder (1) |
| the behaviours of its slow windows, on six cores | 1,376 | 28,963 | 1,129 | none |
| crashes of a majority | 2,913 | 100,545 | **5,198** | latency just after all seven restarted; one answer took 10.1 s |
| partitions | 3,192 | 111,329 | **refusals** | three windows that began as the partition ended |
| approval services | 1,423 | 24,010 | 365 | none |
| clocks | 1,464 | 23,603 | 642 | cosignature times (2) |
| 14 power losses | 315 | 5,937 | | none |
| 134 power losses of one to seven parties | 1,295 | 39,493 | 468 | none |
| 84 power losses, at a round trip of 30 ms | 1,260 | 25,627 | 766 | none |
| 52 power losses beside two Byzantine parties | 205 | 12,386 | | a stall of 3.7 s during `flood`, while status polls timed out too |
| the same seed, on six cores | 186 | 11,662 | | none; the longest stall was 883 ms |
| 144 power losses, with approval services | 1,243 | 23,883 | 193 | none |
| upgrade with 35 power losses | 367 | 75,437 | 1,301 | two wiped parties needed 75 s (3) |
| upgrade with 27 power losses | 248 | 39,101 | 1,667 | no receipt for 60 s with five parties (4); two images (5) |
| the same seed, after (4) and (5) | 199 | 33,219 | 645 | none |
| slow disks | 200 | 13,131 | 1,530 | lookups had 2,020 ms, which led to [the bug](bugs/disk-stall-prolongs-timeouts.md) |
| the same seed, after its fix | 193 | 13,447 | 1,081 | none |
| archives and joiners, two runs | 313 | 42,352 and 37,111 | 972 and 830 | wiped parties never started (6) |
| archives and joiners, all data on FUSE | 909 | 126,848 | **4,025** | latency just after all seven archives had lied; joiners needed 88 s |
| the same seed and a shorter schedule, after [the fix](bugs/joiner-repeated-queries.md) | 1,462 | 115,593 | **2,212** | latency just after the joiners' power loss; they had rejoined after 33 s |
| archives and joiners, two parties on FUSE | 633 | 144,201 | 1,760 | cancellations had 2,347 ms; joiners needed 36 and 77 s |
| two wiped parties that replay 1.4 million entries | 2,061 | 144,380 | 784 | one needed 61 s, against a limit of 60 |
| two wiped joiners, on ten cores at 39% | 2,634 | 126,817 | 1,516 | none |
| the same without derived keys, at 53% | 1,207 | 115,460 | 810 | none |

Two more runs were the negative controls. Six attempts ended in the recorder's own errors or a port in use.

1. The recorder downloaded the final log while a ceremony was open, because `key_count` includes derived keys. A later checkpoint was then longer than that log, and the ceremony's keys were unknown. It now waits for the ceremonies.
2. A party whose clock had been an hour ahead lowered its cosignatures' time. The package comment of `checkpoint` permits that, so the rule now exempts a clock that has lost over 10 s.
3. Linux blocks writes to a FUSE file during its fsync, so the parties stored 3.5 blocks for each fsync. Later runs intercept the fsync before the kernel.
4. One party took its torn vote log for uncertain, and waited for a fifth peer. The test disk could keep a write and lose an earlier one in the same sector, which no device does.
   With whole sectors, `isTailCorrupt` always finds zeros or a short file. The file was not kept, so this cause is inferred. No start has been uncertain since.
5. `store check` calls a chain corrupt if an unsynced block has survived an earlier one, and says to start the replica. Both parties then restored all that they had cosigned. That comparison is now a rule.
6. The recorder held the index's fsyncs to prolong joining, and so held those of the start too.

## The last round

It ran on `7bd7e135`, which has both fixes, at a median of 49 to 79% of its cores. No run broke a rule. The crashes and the partitions repeat the seeds above with less load and a later build.
So their earlier misses fit starved cores, and say that a saturated cluster works off an outage's backlog slowly. A run of the crashes has few windows with five parties.

| Faults | Requests/s | Receipts | ms |
|---|--:|--:|--:|
| upgrade | 582 | 25,376 | 599 |
| 93 power losses | 1,222 | 13,851 | 418 |
| two Byzantine parties, and crashes | 1,393 | 14,956 | 161 |
| two faulty parties, with approval services | 1,367 | 15,199 | 591 |
| crashes of a majority, and an overload | 2,177 | 80,455 | 380 |
| partitions | 1,231 | 15,074 | 448 |
| two wiped joiners, and two others paused | 3,147 | 108,341 | 699 |

In the runs with a long log, the requests and receipts include its first 12,000 or 100,000 requests, which precede the faults.

## Joiners

The previous check could not tell whether wiped joiners count. They do. Two parties were wiped at 1.4 million entries, and reported `rejoined` after 3.2 to 3.6 s. Two others were then paused, and the joiners' indexes were held
incomplete for 10 s. In three rounds the log grew by 2,830 to 12,286 entries, and all 2,103 retries, conflicts, cancellations and lookups of the oldest 100,000 IDs in that run were right.

At a low rate the last snapshot can be 4,096 blocks old. A joiner that started so far behind [caught up slowly](bugs/joiner-repeated-queries.md) on saturated cores, and still needed 33 s after the fix.
One that restarts replays those blocks with its peers' help again, which once took 31 s before the fix.

## Not checked

A total's expiry after 24 hours, archived blocks, S3, packet loss and the replacement of a party were not checked. Gateways, clients and banks lost no power.
