# Where a returning party's time goes

## Questions for separate machines

One machine of 32 cores cannot carry 100,000 payouts/s beside a packet emulator, and a restart on shared cores measures the other parties' load.

1. At 100,000 payouts/s, what does a pair that returns after 15 s wait for, and is it ready for a failure 4 s later?
2. At 12,000 payouts/s on the reference network, do restarted pairs keep the return bound, and do random pairs keep 2 s?

## Method

A local build logged each range, each header request and the state of the mempool, and summed the waits of the chain's stages. "Old" is the same code without the changes below.

Seven parties and four clients had a virtual machine of 8 cores each, with AVX-512, an RTT of 30 ms, 0.1% loss each way and BBR. **The MTU was 60,000.** Each run began with a fresh copy of a cluster with 2,000 keys.
At 12,000 payouts/s each party had 100 Mbit/s, its servers were pinned to four cores, and `runschedule` sent the load. At 100,000/s it had 1 Gbit/s, and four `custody bench` sent calls of 20. No run had a wrong answer.

## A slow link: each envelope was requested up to three times

`TestPairThatReturnsOnLimitedLinksCatchesUpAtTheirSpeed` has links of 1.5 MB/s, a backlog of 3.2 MB and a live load of 0.4 MB/s. Its limit is 3.9 s. The first receipt waits for the backlog and for all live envelopes so far,
because a client's jobs queue behind its envelopes. With the handshakes and the first round trips, the floor is about 3.4 s. Each row adds a rule to the row above, and is one or two runs on four shared cores.

| Rule | Fetched by one party, MB | Stall, s |
|---|--:|--:|
| old | 6.3 to 12 | 9.9, 10.9 |
| No envelope is in a range and in a query at once. Pending envelopes are not fetched while clients resend them. | 4.6 to 4.9 | 4.9 |
| A reconnection shortens the timeout of an open query, and no longer repeats it. A party that is behind uses only ranges, and asks for headers before its peers have reported. | 3.2 | 3.6, 3.6 |
| Clients send envelopes once the backlog is within the lookahead. Not kept. | 3.2 | 3.9 |
| Clients send envelopes from the last range on. Only one short range is open. | 3.2 | 3.6, 3.7 |

The earlier attempts had lengthened the deadlines after which a query duplicated a range. Those deadlines are deleted: the transfer service returns a range once four peers lack it, and only then is it fetched by digest.
I had expected hedges to be the second cause, but the first traces had one or none. My own rule then added some: it replaced every empty response at once, also the late one of a peer whose request was already hedged.
That cost up to 0.8 MB, and the test failed two of ten runs. Now only an empty response of the peer that was asked last is replaced at once.
Starting the clients' envelopes only when the last ranges drain ended the catch-up 0.3 s sooner, but not the stall, so it was not kept.

Earlier envelopes were worse because the link is full either way, and the first block can then no longer be ordered during their transfer. Envelopes from the last range on gain nothing on this link.
On 100 Mbit/s, envelopes during the catch-up arrived about 130 ms sooner after a restart, where the link had been idle while the client's ping went back and forth.

## A restart: two waits in series

These are milliseconds after the start of the process, in two traces.

| Reached | With the rules above | Why |
|---|--:|---|
| the state is restored | 140 to 160 | |
| four reports, and the missed blocks | 280 to 390 | The headers no longer wait for the reports. |
| the party votes | 410 | The wait of 300 ms for absent peers now begins with the connections, during the replay. It was about 640 in the [earlier runs](restart-time.md). |
| the term changes | 770 to 810 | The leader had been silent since 0 ms. But the end of the outage doubled and restarted its timeout. |
| the first receipt | 920 to 1,050 | |

So the first rule moved the votes forward, and the leader timeout took most of the gain. On two cores that timeout took 650 ms. Now a leader that has missed its keepalives for `minAbsence` is suspected as soon as four voting peers have been heard since.
In the simulation the term then ends 80 ms after the outage instead of 180 ms. A party also skips its abstention if three peers wait for a finalization and fewer than five vote.

| Build | Stalls of `restart-1s`, ms; the bound is 1,167 | Highest steal of a party, % |
|---|---|--:|
| old | 747, 1,123, 1,081 | 10 |
| new | 697, 698, 778 | 13 |
| old | 820, 752, **1,234** | 20 |
| new | 875, 771, 793 | 22 |
| old | 839, **1,360**, **1,361** | 30 |
| new | 724, 673, 805 | 29 |

On other machines, the build without the rule for the leader took 917 to 1,011 ms, and the old one 1,012 to 1,114 ms.
The bound still needs CPU time. With all seven parties on two cores of a host whose load average was above 50, the worst return of ten runs of the test took 1,054 to 1,257 ms, and four runs exceeded the bound.

## A pause of 15 s at 12,000 payouts/s: the link

The link is full from 0.25 s until the last range arrives at 1.15 s. The new build stalled for 1,540, 1,742 and 1,523 ms, and the old one for 1,620, 1,548 and 1,626 ms. **That is no measurable gain.**
The [bug's file](bugs/changing-pairs.md) has the random pairs.

## 100,000 payouts/s: the chain

A pair pauses from the fifth second to the twentieth, and another pair from the twenty-fourth. The returning pair needs 475,000 entries a second.

| Resource | Cost of an entry | Ceiling, entries a second |
|---|--:|--:|
| the link | 61 bytes | 2,000,000 |
| eight cores | 7.8 µs, of which decoding takes 1.3 and preparing 1.2 | 1,000,000 |
| the stage that hashes | 0.9 to 1.4 µs | 710,000 to 1,100,000 |
| the stage that sequences | 1.0 to 1.6 µs | 610,000 to 960,000 |

The pair applied **550,000 to 855,000 entries a second**, depending on its machine. The sequencing stage was busy for 85 to 97% of that time, and waited for input for at most 5%. An fsync covers all waiting blocks, and few took over 20 ms.
So the catch-up runs at the speed of the chain. The 370,000 of the [earlier runs](fast-network.md) were raised by the work on the chain since then, and not by these changes.

| Build | The slower party has caught up, s | Highest p99 of a second from the return on, ms | Misses from then on | Misses in the cold start | Highest steal of a party and of a client, % |
|---|--:|--:|--:|--:|---|
| new | 3.5 | 744 | 0 | 0 | 34; 43 |
| old | 2.9 | 993 | 0 | 13,400 | 34; 41 |
| new | 3.1 | 839 | 0 | 21,680 | 36; 44 |
| old | 2.8 | 574 | 0 | 8,340 | 27; 46 |
| new | 3.4 | 864 | 0 | 28,960 | 36; 42 |
| old | 3.4 | 715 | 0 | 0 | 21; 35 |

The misses were in the first three seconds, at clients whose hosts withheld over a third of their CPU time. While the first pair was away, the highest p99 of a second was 1.4 s in the first run, and under 1 s in the others.
The other party of the pair caught up in 2.4 to 2.5 s with the new build, and in 2.3 to 2.8 s with the old one, so the builds do not differ measurably.

Three earlier runs on these machines had **1.0 to 1.7 million misses**, from the moment that the first pair paused. One of the five remaining parties lost 53 to 58% of its CPU time to its host, and I replaced that machine and one other.
On a first set of machines, one run of the old build and two of intermediate ones caught up in 3.2, 3.7 and 3.8 s, with a p99 of at most 604 ms from the return on. One of them had 43,040 misses in its cold start.

| Tried | Result |
|---|---|
| Consensus counts the stored height within the fetched blocks. | Kept. It had delivered no new block until the last fetched one was stored, so the chain ran empty for 100 ms. |
| 64 unhashed blocks instead of 16 | Not kept. I had guessed that the two stages took turns, but the sequencing stage waits for the other for at most 3% of its time. |
| Hashing on several cores | Not built, for the same reason. |
