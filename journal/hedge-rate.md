# Limiting hedges

At saturation the parties' lags differ by more than the 1.5 times that the scheduler allows, and a task's first hedge was free. So 60 to 68% of the
payouts were signed twice, which made more parties late. But hedges also set the worst window, so each limit was checked in the consensus
simulation with changing paused pairs, where the client has no pings and only hedges help.

| Limit | Simulated p99 at 30 ms RTT, random pair; leader's pair | At 80 ms | At saturation |
|---|---|---|---|
| none | 212; 224 ms | 497; 562 ms | 0.6 to 0.7 hedges a signature |
| an eighth of the work, unless the party is unreachable or the job is overdue (`382acac`) | 330; 324 ms | 738; 862 ms | 0.15 to 0.2 |
| the same, and free if the party returns no results | as without a limit | as without a limit | not measured |
| 4,000 nonces a second | as without a limit | 784; 776 ms | not measured |
| 8,000 a second | as without a limit | 497; 594 ms | not measured |
| 12,000 a second | as without a limit | as without a limit | 0.16 to 0.39 on a scalar machine that signs 35,000 a second |
| **12,000 a second, and none while calls wait for admission** | not changed: the simulation has no admission | | 0.00 to 0.04 under overload; 0.1 to 0.2 just below it |

The third row was the obvious repair, but it raised the simulated p99 at 1% loss from 214 to 280 ms, probably because a party behind a lost packet is late
and not silent. It would also let a faulty party empty the budget by trickling results. A fixed rate has neither problem, because at the promised
load it covers every payout once. A share of the work is the wrong unit, since hedges are harmless while there is spare capacity.

With no hedge available, a session is still replaced at three times the slack. In the scheduler's model at 30 ms RTT, two parties that trickle
results then cost 189 ms after the outcome, where a hedge costs at most 94 ms. A fixed age of 700 ms would have exceeded the whole target.
