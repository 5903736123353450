# Tail latency with two faulty parties

The targets for the worst-window p99 at 12,000/s are 400 ms at 30 ms RTT and 850 ms at 80 ms, and 600 and 1,200 ms for a changing
paused pair. While a fault lasts, the target is 200 ms at 30 ms RTT.

## Causes

Temporary traces of envelopes, hedges and term changes showed four.

| | Observation | Change |
|---|---|---|
| 1 | In `stall-in-every-role` both withholding parties were known after 100 ms. Their sessions for the stalled envelopes were hedged only after the stall, at 550 ms, which added 100 ms. | The sessions of a party that is excluded, or twice as late as the slack, are replaced before they are due. |
| 2 | The nonce pools followed the work in flight, so that stall raised their depth from 2,732 to 11,290. The backlog then took 145 ms from its outcome to its receipts. | The pools follow the request rate. A backlog in `never-propose` then took 44 ms, on a less busy machine. |
| 3 | Two leaders in a row cost the timeout's margin twice. | The margin is 50 ms instead of 75 ms. `propose-late` keeps its distance from the timeout. |
| 4 | Two parties withheld envelopes until the query timeouts had backed off, and then released them. Two honest parties applied almost no block for 400 ms. | The third acknowledgement of an envelope ends the wait for a repeated query. |

## Figures

Worst-window p99 in ms, on an otherwise idle 32-core AMD EPYC virtual machine: 12,000/s, faults of 7 s, no tap. **Each cell is one run**,
and the changes were measured in pairs. No run had a miss or a violation.

| Changes | Scenario | RTT | Before | After |
|---|---|--:|--:|--:|
| 1 and 2 | `stall-in-every-role` | 30 | 270 | 240 |
| | | 80 | 1,014 | 564 |
| | `pause-changing-pair` | 30 | 353 | 323 |
| | | 80 | 716 | 783 |
| 3 and 4 | `never-propose` | 30 | 418 | 346 |
| | | 80 | 900 | **918, missed** |
| | `late-in-every-role` | 30 | 1,034 | 259 |
| | the same while it lasts | 30 | 207 | **247, missed** |
| | `late-in-every-role` | 80 | 616 | 526 |
| | `propose-late` | 30 | 192 | 208 |
| | the same while it lasts | 30 | 193 | 170 |
| | `pause-follows-leader` | 30 | 364 | 336 |

With changes 1 to 3 but not 4, `late-in-every-role` had 495 ms. In the simulation, change 3 takes two leaders that never propose from
359 to 309 ms, and from 830 to 782 ms.

`stall-in-every-role` has two modes. Its second leader ignores envelopes, so it sometimes starts to probe late and is passed over as silent.
That saves a timeout, and probably explains most of the step from 1,014 to 564. `never-propose` paid both timeouts in every trace.

The oldest envelope of `never-propose` at 30 ms took 430 ms: 137 until the first timeout, 33 for the term change, 97 for the second timeout,
34 for the second change, 85 to order and apply the backlog, and 44 to sign it.

## Misses

- At 80 ms the last two stages take 208 and 70 ms, against 200 ms of network delay: the backlog is one block, which is applied in series.
  In one trace, the pauses that elect the faulty leader had left a margin back-off at three parties, which added 42 ms. A smaller first block
  in each term might help, and was not tried. The two runs in the table also lost 6 and 9 s of CPU time to the host.
- While `late-in-every-role` lasts, its late proposals and late shares add up. Four runs with the new margin had 193 to 247 ms.

## Rejected

Counting fewer term changes towards the margin's back-off, by forgetting a timeout when the suspicion is withdrawn or after a pause,
failed the simulation's test of stable leaders under CPU overload. That test has one seed and is near its limit: it passes with margins
of 50, 55 and 75 ms, and fails by one term with 60 ms under 1% loss. A shorter margin does replace more leaders under loss or overload.

## The slow first run

The first two scenarios on a new virtual machine lost 37 and 53 s of CPU time to the host (steal time), and most later ones under 3 s.
`none` had a p99 of 435 ms there. On another new machine, 24 GiB of memory was written first: the steal time was 0.5 and 3 s, and `none`
had 267 ms, against 136 ms later. So the host's first mapping of memory is the likely main cause, and the rest is unexplained. Neither first run had a miss.
