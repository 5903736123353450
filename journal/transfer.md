# Catching up at the speed of the link

## The problem

With two parties down the service needs all five others, so a party that returns is the slowest of the five. On links of 100 Mbit/s with
0.1% loss, a pair needed 10 to 17 s to count again after a pause of 15 s. When another pair failed as it returned, signing stopped for 8.3 s.
Traces showed three causes:

1. It fetched raw envelopes, 276 bytes a payout, while the live traffic took a quarter of the link.
2. Its first queries timed out in its own congestion, and each timeout excluded a peer for 10 s. It then read from one peer, at about the live rate.
3. It took the age of the probes in its sockets for the round trip, and so waited up to 6 s for a peer that had just stopped.

Three controllers also read the same queueing delay, with thresholds of 10, 15 and 20 ms, and the floors of one of them added up to more than the link.

## Method

The figures are from `BenchmarkFaults -packets -tap=false` at 12,000 payouts/s: one machine, emulated packets, 30 ms, CUBIC, 16 cores at high priority
on a host that other work shared. `return-15s` pauses a pair for 15 s and another pair from the moment of its return. The *stall* lasts until the first
receipt of a request that was sent after that moment. Each figure is one run, so differences under 20% mean nothing.

## What each part gains

The rows leave parts out of the finished code. Without frames, the servers decode each envelope before they send it. Without ranges, the mempool
fetches everything by digest, with ranking and negative answers, but only 512 KiB ahead. So those two rows understate what ranking alone could do with the earlier lookahead of 64 MiB.

| Frames | Ranking | Ranges | Stall of `return-15s` |
|---|---|---|--:|
| no | no | no | 8.3 s (`6d969cb`) |
| no | yes | no | 7.1 s |
| no | yes | yes | 5.6 s |
| yes | no | no | 2.8, 2.0 s (the parent of `871e96f`) |
| yes | yes | no | 4.6, 4.6 s |
| yes | yes | yes | 1.74, 1.65, 1.64 s |

**Most of the gain is the encoding.** The row with frames alone also has the faster apply and the round trips that ignore pauses. The service takes 0.3 to 1.2 s more off, and its runs agree
with each other, because the link is then the only limit. The SDK's rule, which sends a silent party at most 256 KiB, gained nothing measurable once the frames were small: the worst of two stalls in
`return-4s` was 0.67 s with it and 0.70 s without.

The roofline is the link. The pair has missed 10.6 MB each, and receives 11 MB/s from the three remaining servers. In a trace, the connections were up after 130 ms, the first
headers proven after 300 ms, and the blocks applied after 1,320 ms. The term change, the first block and its signature took 420 ms more. After 120 s it was 86 MB and 8.4 s to the first
new block. Applying is no limit any more, since it no longer waits for the event loop.

**In bytes, the stall is about 0.7 s plus the missed frames at 11 MB/s.** Random messages of 300 bytes, about 59 MB, took 6.3 s. So the bound of 1 s + T/6 holds for payouts, and not for
incompressible messages of that size. Many submitters were not measured.

On seven machines of 4 cores, the stalls were 0.29 to 0.39 s after 1 s, 0.68 to 0.84 s after 4 s, and 1.9 to 2.8 s after 15 s. An earlier build took 5.3 s after 60 s and 10.7 s after 120 s.
In the run of 2.8 s, signing resumed after 1.6 s and the backlog took the rest, on a host with steal time. The burst of signing after a return also raises the round trips, and often replaces a leader.

## Decisions

- **The mempool is the reorder buffer.** A stream of whole blocks with its own queue was the first plan. But headers that reach the mempool before their envelopes let
  ranges skip what has arrived directly, let fetching by digest cover the same blocks, and keep consensus from checking proposals against a chain that it does not know yet.
- **Headers ascend in the current epoch, and descend in ended ones.** Descending from a known finalization everywhere would need no certificates. But the newest
  finalized blocks may be in no store, and then nothing below them could be proven. An ended epoch is read twice, keeping one digest for each response.
- **Fetching by digest stays a separate mechanism.** Moving it into the service would delete a lane, but would take it out of the simulation, and liveness rests on it.
- **A snapshot is not faster for payouts.** Their frames are as small as the entries that a snapshot needs, so after 120 s it would only add a restart. The size of the replayed requests now decides.
- **One rate for all requesters** replaced the three controllers. A fixed rate would have capped a rebuild on a fast link. Switching between a floor and no limit would
  have kept the link full under a flood, because the congestion signal lags by 400 ms.
- **The exemption from the budget** was first "three peers do not vote". A party that is under 256 blocks behind votes, though, and was throttled just when the quorum
  needed its cosignature. "Two parties besides the requester are unavailable" covers both cases.
- **The silence timeout of connections stays at 4 to 5 s.** The guess was that reconnecting costs 0.7 s. With 25 stripes to a peer in place of 45 it takes 130 ms, and a longer
  timeout would make the party verify every vote of the pause.

## What failed

- **A fixed window of 12 ranges, with a hedge after at most a second,** worked on the reference network at once. On the 12 Mbit/s links of `limited-pause` the party never caught up: the
  window was a queue of 2 s, every range was hedged and fetched by digest too, and the copies filled the link. Now the window follows the latency, a hedge needs silence or three
  times the usual latency, and a query's timeout counts the bytes that other peers owe.
- **Ranking alone did not help when the pairs change every second.** The pair that has just stopped looks alive, because its messages are still in the sockets. A third of the queries went to it,
  often the retry too, and the height stood for 400 ms. A peer that another has overtaken now times out at twice that peer's time, a retry goes to a peer that has just answered,
  and the service probes idle peers. The worst window of `random-pairs-fast` fell from 936 ms to 681, 936 and 730 ms, and on seven machines from 1,225 to 974 ms, together with changes of the leader's timer.
- **A latency sample that spanned a pause** ranked a healthy peer below a stopped one for seconds. Samples are now capped, and a silent peer ranks last whatever its estimate.
- A separate model review found four defects. Empty answers of two liars ended a fetch while the honest peers were still dialing, and raised the backoff of queries. Requests that read much and
  sent little raised the rate. A liar could delay a snapshot until it was older than the store. Each has a test now.

## Postponed fetches

A fetch used to wait while late direct copies arrived, by 335 ms more for each 2 MiB, so one slow submitter delayed the finalized envelopes of all others. The wait is now at most one grace period for a
proposed or finalized envelope. The price is a second copy for a party whose direct stream is more than 50 ms late. Keeping the state by submitter does not work, since a missing envelope has no known submitter.
[Later](mechanisms.md#two-tests-that-had-been-loosened) the longer wait came back for a party that no checkpoint needs, and the window of ranges became a constant.

## The cost of a block in the transport

In a profile at 3,000/s with stripes, where nearly all cost is for each block, the transport's goroutines took 31% of a replica and the scheduler 22%. The receiver now discards the second
copy of a chunk without waking the reader. Replica CPU was lower in three of three alternating pairs at normal priority, by 3 to 23%, but the host's noise was as large.

Two ideas were not built. Writing votes on the sender's goroutine was estimated at 8 µs a signature, but a peer can block a TLS write, by a key update or a full socket, and would then stop consensus. Decoding
without copies gained 5 µs in a prototype, and needs a hand-written decoder for each bulk message.
