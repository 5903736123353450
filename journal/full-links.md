# Keeping the log going on full links

Clients that sent large messages faster than the parties' links [stopped the log for up to 9 s](bugs/ignored-grants-stall-the-log.md). A pause in their reads had made that worse.
We sampled each party's applied height, the consensus round trip, the fetched bytes and the dropped packets. The clients are those of de5420b3 with messages of 16,000 bytes, and a quiet client sends ten payouts a second.
All processes shared six cores. The *gap* is the longest time for which the fifth highest applied height stood still.

## Two emulators misled us

**The TCP proxy** gave each connection one read in a turn. A client's read has 16 KiB, and a vote's has 100 bytes. With 16 clients on 10 Mbit/s, the consensus lane so carried five messages a second, and its queue grew without end: no block for 12.7 s.
No link behaves like that. With 16 KiB in each turn, party 1 stood for 3.2 s in one run, and for 0.5 s in three others with a quiet client.

**The packet emulator** needs more than six cores for seven full links of 100 Mbit/s. Its round trip then reaches seconds without a single drop. So we used 30 Mbit/s and a third of the clients.

## Stripes

Twelve clients had up to 384 TCP connections to each party. TCP keeps at least one packet of each in flight, and the link with its queue holds 200. It dropped about 1,800 packets a second, and delivered 2,500.

| Stripes of a client, in single runs | Gap | The quiet client's p99 |
|---|--:|--:|
| 32 | 9.5 s | 121 of 190 missed |
| 6 | 0.8 s | 2.4 s |
| 3 | 2.7 s | 6.6 s |
| 1 | 0.7 s | 2.7 s |

A sole gateway needs its stripes against random loss, so the n-th striped connection now gets 64/n. We did not build these:

- **Pacing the reads.** Each socket has already advertised 64 KiB, so 384 of them take 7 s of that link before a pause has any effect.
- **Closing the stripes of an overdrawn client.** The end of one stripe ends the connection, with its nonces and jobs.
- **Fewer stripes at the sender after an overflow.** It would not reach the released clients.

## Five holders are too few

With three stripes, blocks were finalized throughout, but the applied heights were 185, 185, 186, 186, 217, 218 and 219. Four parties each lacked another envelope, and a fetch got only one flow's share of the link.

The provisional acknowledgements of old envelopes already wait for all parties, and the released replicas understand them. A congested party now uses them for large envelopes too.

| Single runs | Before: gap, quiet p99, entries | With the wait |
|---|---|---|
| 12 clients, 30 Mbit/s, packets, three stripes | 2.7 s, 6.6 s, 2,284 | 0.3 s, 1.6 s, 1,979 |
| the same with six stripes | 0.8 s, 2.4 s, 2,948 | 0.3 s, 1.1 s, 2,378 |
| 40 clients, 100 Mbit/s, proxy | 1.3 s, 3.7 s, 7,158 | under 0.2 s, 1.0 s, 8,138 |
| 16 clients, 10 Mbit/s, proxy, three runs | 0.5 s, 2.4 to 2.6 s, 681 to 812 | 0.3 s, 2.7 to 4.2 s, 540 to 604 |

So on the slowest link, where the proxy delivers all copies in step, the wait only costs. Part of the cost was fetches of envelopes whose direct copies were in transit.
Delaying those gave 2,620, 2,719 and 2,708 entries in the first setting with the final stripes, against 2,509, 2,276 and 2,487. It changed nothing at 10 Mbit/s.
That delay first followed the spread of the acknowledgements, which it raises itself. It now follows the lateness of the direct copies, and we did not measure its gain again.

These runs treated 64 KiB as large. We then chose 128 KiB, to stay well above a full envelope of payouts, since a busy host looks congested too.
With every envelope treated as large and congested, 2 of 20 schedules of the liveness simulation missed 2 s, and none did with a wait of at most 200 ms. So withheld acknowledgements do cost a large envelope time.

## Abandoned envelopes and decoding

With forty gateways of de5420b3 and all parties on the same cores, the log still stood for about 4 s. Each gateway sent 15,000 payouts and repeated them, and a quiet one sent five a second.
These runs last 22 s on five cores, which other tests also used. Each figure is one run, and they vary widely.

We expected votes to wait for the event loop. An execution trace showed that it ran for only 1 s in 15. Reading and decoding the clients' frames took 8 to 10 s of the two processors' time.
A goroutine that reads votes waited 12 to 18 ms for a processor on average, and up to 0.6 s. Moving the link emulator to other cores changed nothing.
But the worst seconds came after the first calls had timed out. The signers were then idle, while the mempool grew from under 1 MB to 18 MB.

| Replicas | Gap, in s | The quiet client's slowest call, in s | The gateways' receipts, in thousands |
|---|---|---|---|
| before | 2.2, 2.4, 5.2 | 8.8, 9.0, 9.0 | 41, 14, 73 |
| an envelope counts until it is applied | 0.9, 2.5, 3.0 | 4.8, 4.8, 7.6 | not counted, 43, 79 |
| that, and all large frames are decoded one at a time | 1.4 | 6.1 | 69 |
| that first rule, and overdrawn clients decode on a quarter of the processors | 1.3, 1.4 | 4.4, 9.0 | 30, 16 |
| the same on an eighth | 1.0, 1.2, 0.9 | 3.7, 4.9, 4.6 | 29, 6, 56 |
| the first rule, and no admission shortly before the caller leaves | 0.7, 1.2, 2.3 | 3.0, 3.5, 5.5 | 107, 97, 20 |
| both rules and an eighth | 0.9, 1.3, 1.6, 1.1 | 1.8, 1.5, 1.9, **8.6** | 30, 39, 31, 18 |
| also a tolerance of 16 small envelopes, which we kept | 0.9, 1.4, 0.9, 1.8 | 1.7, 1.8, 1.7, 2.2 | 56, 18, 25, 9 |

The limit on decoding costs the overdrawn clients about two thirds of what they would get without it. We kept it, because the log and the other submitters come first.

We did not trace the run of 8.6 s. By reading, a quiet client's grant among forty busy ones is below a few envelopes, so a lagging party could count it as overdrawn and decode its frames behind theirs. The tolerance prevents that.

One submitter with 16 such clients at 80,000 payouts/s gave another a p99 of 1.7 and 2.5 s before, and of 0.9 and 1.0 s with both rules and the limit. It got 1.05 to 1.11 million receipts in all four runs.
With forty current gateways, one run before and one after both had a gap of 1.0 s, and the slowest quiet call took 2.4 and 2.5 s.

We did not limit the leader's blocks by its unapplied backlog. The voters would take a ready envelope that waits for censorship.

## What remains

- A full link's queue delays the quiet client too. Its p99 was 1.3 to 2.0 s on 30 and 60 Mbit/s, and above 2 s on 10 Mbit/s.
- A party that the quorum does not need still stood for up to 3 s.
- A small call did not overtake a large envelope in its client's queue. That is [now fixed](bugs/small-call-waits-behind-large-call.md).
