# A mempool for submitters that broadcast

## Problem

The old pool had 51 methods under one mutex, two tickers and its own fsyncs, so no simulation could run it. A coordinator
pushed each envelope to six peers, and the leader waited for five acknowledgements. A missing envelope was asked of three
peers after a fixed 10 ms, and catch-up asked for 32 MiB at once. On links of 100 Mbit/s, where envelopes alone take 33,
two returning parties made a third of all requests miss.

## Options

Only the chosen designs were built. The others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| An envelope that few replicas have | Pushing it after a delay: with five holders it arrives five times. | Pulling at the first acknowledgement, in pairs. An unrequested envelope is then dropped before verification, which replaces the token bucket for each peer. Ceremony messages pay about two more round trips. |
| When a direct copy is lost, not late | A fixed delay. A short one doubles the traffic of a congested link, which makes more copies late. A long one slows every request of a gateway that reaches five parties. | A short delay that is extended while *older* late copies keep arriving. Late copies of newer envelopes do not count, or a second submitter's jitter would postpone every fetch. |
| The cap on unacknowledged bytes | A fixed 128 KiB is below the 165 KB in flight at 12,000/s and 80 ms. Accumulated credit can be earned slowly and spent at once. | 128 KiB plus the bytes that are ready now, which needs no state. A larger envelope on an idle cluster waits one more delay. |
| When to distrust a submitter | Any late fifth acknowledgement: a local pause would do it. A count of timely envelopes: small ones are cheap. | A late fifth acknowledgement, if some party says that it fetched; for 64 grace periods. |
| When to acknowledge | Before the fsync, as before: a slow spool then counts against the leader. | After it. The usual path no longer waits for acknowledgements. |
| Overlapping the spool and vote fsyncs | For voters: after a crash the vote could be durable, and be sent again, without its envelope. One shared log would change the stored format. | For the leader only. A voter's spool write starts one delay before the proposal arrives anyway. |
| Spool deletion | Reference counts through apply and fsync. | By expiry in durable block time. The spool holds 15 s of envelopes, 60 MB at 12,000/s. |
| Catch-up rate | A configured bandwidth. | A delay-based window at the requester and, against a faulty requester, a delay-based rate at the server. |

One case is accepted. If an envelope reaches only three honest parties, and two faulty ones acknowledge it only to
those, it is final three round trips after it is ready there. At 80 ms that replaces an honest leader once. Restarting
the timeout at a sixth or seventh acknowledgement would let faulty parties buy time for a slow leader in every block.

## Measurements

Single runs of `custody dev` on a 32-core machine with a load average of 90 to 190 from other work, so latencies are
upper bounds and no change was timed by itself. The load was 3,000 requests/s of 1,330 bytes, which is the 33 Mbit/s of
12,000/s, with 100 Mbit/s for each party. Two replicas were affected, neither of them the leader. No request missed.

| Fault | Fetched by each | Of about | Caught up after | Worst-window p99 |
|---|---|---|---|---|
| pause of 0.8 s, 30 ms RTT | 0.2 and 1.9 MB | 3 MB | under 2 s | 457 ms |
| pause of 3 s | 10 MB | 12 MB | under 2 s | 485 ms |
| pause of 15 s | 91 and 95 MB | 105 MB | 10 to 12 s | 592 ms |
| empty disks, after 15 s down | 134 and 140 MB | 140 MB | 14 s | 531 ms |
| pause of 15 s, 80 ms RTT, a sleep of 20 ms in each fdatasync | 91 MB | 105 MB | 10 s | 955 ms |

The two other replicas that were sampled fetched at most 0.1 MB. Their round trip rose from about 37 to 48 ms during a
catch-up, and two of the runs had two or three changes of leader as the parties returned. It is not known whether the
links or the machine's load caused those.

With 16 KiB messages in overload, on loopback, a replica that returned from a 6 s pause filled its mempool to the limit
of 128 MiB for one submitter, with a peak RSS of 414 MiB. It fetched only 12 to 18 MB/s, about the minimum rate, probably
because CPU contention raised the round trips as a queue would. An idle replica used 1.4 to 2.3% of a core against a target
of 1%. Its profile shows the scheduler and connection writes, and nothing of the mempool.

## Wrong guess

"Behind" was first consensus's test alone: 256 delivered blocks that are not stored. In the first run a returning party
left and entered that state three times before it had caught up. It now stays behind until it has stored what was final
when delivery last waited.
