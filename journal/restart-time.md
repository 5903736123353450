# The time that a restart takes

A killed pair needed [1.7 to 2.0 s](reference-runs.md#a-restart-is-slower-than-a-pause) after an absence of 1 s, against a bound of 1,167 ms. No schedule killed a process, so no test showed it.

## Method

The schedule `restart-1s` ran on the packet emulator's reference network, at 12,000 payouts/s. The seven parties, the generator and the emulator shared ten cores of a busy host, and
saturated them while the backlog was signed. Each row is one run of 8 to 10 restarts, and adds one change to the row above. The phases are medians in ms after the start, for the slower party.
**The noise exceeds most single gains:** the servers of the last row had a median stall of 883, 964 and 1,312 ms, as the host's load changed; the third run also had a later SDK. So judge a change by its own phase.

| Change | State restored | Files open | Four reports | Caught up | Signer ready | Votes | Stall: median, maximum |
|---|--:|--:|--:|--:|--:|--:|---|
| commit 97c0637 | 362 | 517 | 720 | 861 | 1,031 | 1,055 | 1,476; 1,673 |
| 1. read the spool beside the replay | 333 | 364 | 572 | 720 | 887 | 912 | 1,352; 1,601 |
| 2. a cheaper replay | 254 | 288 | 505 | 602 | 762 | 843 | 1,206; 1,415 |
| 3. redial in proportion to the outage | 253 | 279 | 489 | 603 | 773 | 828 | 1,233; 1,495 |
| 4. handshakes during the replay | 294 | 307 | 425 | 546 | 701 | 765 | 1,093; 1,199 |
| 5. wait from the first reports | 319 | 343 | 452 | 609 | 769 | 689 | 1,002; 1,271 |
| 6. feed the signer from a saved checkpoint | 295 | 331 | 449 | 628 | 495 | 692 | 1,045; 1,152 |
| 7. snapshots every 32,768 entries | 249 | 278 | 398 | 556 | 451 | 638 | 964; 1,178 |

1. **125 ms.** The spool had 46 MB, of which 9 MB had not expired. It deleted segments only when one filled, which frequent restarts prevented. Segments now have 4 MiB, and a start deletes the expired ones.
   My first version held all records in memory until the state was restored, which a review showed to be 375 MB at 100 Mbit/s. It now holds about 32 MiB, and reads the rest afterwards.
2. **80 ms.** The replay encoded a frame for each envelope and never used it, and hashed on the sequencing goroutine. The scrubber began with a burst of 64 MiB, a ninth of the CPU time of a start.
3. **Nothing by itself**, because the replay was longer than the old backoff of 250 ms. Change 4 needs it. A replica that reached no peer spent 17% of a core on refused dials in its first second.
4. **90 ms**, from open files to the four reports. This run was profiled.
5. **110 ms**, from open files to the votes. The wait for the last two peers began at the fourth *second* report, although a first report already holds the evidence of lost votes. It is still 300 ms.
   The change exposed two defects: an idle leader that had resumed proposed no blocks for its own rejoin, and a party could resume before it had any round-trip sample.
6. **275 ms for the signer, and no measurable gain in the stall** with 2,000 keys. I kept it because the signer was ready only 100 ms before the backlog was finalized, and its time grows with the number of keys.
7. **45 ms.** A review pointed out the cost of twice as many snapshots with 100,000 keys, so a state above 4 MiB keeps the old distance. I did not measure the effect on the peak rate.

Later, on a busier host and with the SDK's new window, consecutive runs gave a median and maximum of 1,152 and 1,252 ms for the final servers, 1,531 and 2,051 ms for those of 97c0637, and 1,129 and 1,178 ms for the final ones.
Another pair gave 1,010 and 1,121 ms with the earlier SDK, and 1,074 and 1,269 ms with the new one. Three more runs of nearly final builds had maxima of 1,255, 1,148 and 1,546 ms, and one of `restart-4s` had
1,293 to 1,788 ms against 1,667. The aim of 600 ms on this machine is **missed**, and on these shared cores the bound itself often is. `BenchmarkFaults/restart-1s` passed its one run of 30 s, with 1,153 ms.

## What remains

| Step | ms | Why it stays |
|---|--:|---|
| start the process | 55 | The replica executes itself again for the timer slack. The regular expressions of `payoutfile` took 8 ms each time. |
| open the store and replay | 160 | Still more snapshots would cost every running replica. |
| query, and wait for the last two peers | 350 | It is the resume rule. It could overlap the replay only if consensus ran before the state exists. The catch-up and the signer's start fit within it. |
| change the term, order and sign the backlog | 320 | It is 160 ms at 2,000 payouts/s. The backlog's first finalization takes 130 to 145 ms, so most restarts end a second term. A margin of 200 ms prevented that, and gained nothing in one noisy run. |

## On separate machines

The median stall fell from about 1,350 ms to about 950 ms. **The bound is still missed**, by 6 of 90 returns in [three runs](reference-runs.md#after-the-faster-start-and-the-new-window), and by 8 of 90
after two more changes. Those eight were all in one run. A slow return restores its state after 310 to 490 ms instead of 200, votes 420 to 480 ms later, and signs after another 390 to 460 ms.

| Change | Gain, for one replica that replays 30,000 entries on four cores |
|---|---|
| Write a new memtable before reading it. Page faults were a third of a start's CPU time, and its second faults the largest part. | about 15 of 250 ms, within the noise |
| Compile the regular expressions of `payoutfile` at their first use. | 10 ms for each of the two executions, by `inittrace` |
| `GOGC=400` (not kept) | about 20 ms |

Two larger options were not built. A snapshot every second would remove two thirds of the replay, but each one flushes a run of the ID index, and a wiped party must fetch a snapshot before its peers drop it.
Running consensus during the replay would hide most of it behind the resume rule. The mempool would then have to learn the applied envelopes from the stored headers, and signing and the public API would have to wait for the state.
That is the next thing to try.

## Thirty submitters

A pair returned after 15 s, with thirty SDK processes at 6,000 payouts/s in all. At 12,000/s the emulator collapsed. The cause was the **960 handshakes** of thirty connections with 32 stripes each.
They took 0.6 s of the replica's CPU time, and the catch-up hardly advanced for its first 0.8 s. Verifying the signatures of the smaller envelopes took another 0.4 s, and a payout took about 72 fetched bytes instead of 60.

| Stripes of a client | Fetched after 0.8 s, MB | Caught up, ms | Longest stall of any client, ms |
|---|---|---|---|
| all at once | 0.4; 0.3 | 1,837; 2,168 | 2,651; 2,655 |
| by its share of the load, and then one a second | 3.0; 2.6 | 1,333; 1,475 | 2,189; 2,066 |

Two options were rejected on paper. Deferring the stripes until the party has caught up moves the handshakes to the moment at which it must order the backlog. A rate limit at the listener can leave the one
heavy client with a single socket. The chosen rule changes nothing for up to four busy clients.
