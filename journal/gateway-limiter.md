# What the gateway's limiter measures

## Problem

The limiter had four wait limits, and chose one from two guesses. Any answer after 2 s meant a stall of the cluster, and let calls wait for 4 s. Any caller that left after 0.5 to 6 s cut every wait to 0.5 s.
A gateway without CPU time gives slow answers itself, so it [answered after 8 s](bugs/evening-single-calls.md). And with retrying callers it [did not recover](bugs/gateway-slow-after-outage.md) from an outage.

## Design

The limiter decides only whether the gateway has CPU time for a call. The SDK refuses calls for the cluster.

- Both guesses are deleted. A call waits for at most 1 s, and for 0.5 s while calls expire.
- A success yields a permit only if it took at most 1.5 s. After a stall, a saturated gateway therefore finishes its backlog before it starts new calls. If the cluster is what is slow, spare CPU time yields the permits.
- Refused HTTP/2 calls are told to return at the rate at which calls start.

## Pacing the retries

In a profile during a failed recovery, reading and refusing 8,000 attempts a second took a quarter of the gateway's CPU time. The attempts are the backlog divided by the 2 s of one attempt, so a larger backlog drains more slowly.
Each refusal now reserves the next free time of a virtual queue that advances at the last second's rate of started calls. The delay is at most 8 s.
The delay of HTTP/1.1, which grows with the overload's duration, was not reused: by calculation it adds up to 11 s to a recovery of 10 s.

## Measurements

A gateway with HTTP/2 shared one core with two busy loops, and the cluster had three other cores and a round trip of 30 ms. Other work loaded the machine, so the gateway's capacity varied between about 1,000 and 2,300 calls a second.
Old and new builds alternated, except for the rows with a limit of 8 s, which came afterwards. The cluster was always the old build.

**Deleting the guesses alone** left the late answers. After a stall of 3 s at 2,500/s, the median of later calls stayed at 2.9 to 3.7 s to the end of the run, because three new calls replaced every four of the backlog.
The old build answered after 4.6 to 8.0 s at 3,000/s. With **no permit for a late success**, no call that was due over 2 s after the stall took more than about 2 s, and the median of the last seconds was under 1 s.
That costs refusals: 9,762 and 11,979 against 5,800. The calls of the stall itself still take up to 6 s. At 1,200/s, both builds had no refusal in one run, and over 3,000 in another.

| At 4,000/s, over twice the capacity | Accepted p99, ms | Goodput, /s |
|---|---|---|
| before | 1,602; 3,029; 2,203 | 1,196; 953; 1,198 |
| after | 1,718; 1,055; 1,701 | 986; 1,393; 1,102 |

**Pacing.** Three parties were paused for 10 s, and Go's client timed out after 2 s and retried. A call counts as left if it had no receipt when the load ended, 16 to 18 s after the outage.

| Build | Calls left at 1,200/s | At 800/s | Last delayed call at 800/s, s |
|---|---|---|---|
| before | 0; 9,831; 8,659; 8,323; 14,580 | 0; 9 | 15.4; 17.2 |
| guesses deleted, no pacing | 9,506; 4,434 | | |
| pacing up to 30 s | 13; 1,150; 2,139; 119; 1,976 | 783; 0 | 17.6; 33 |
| pacing up to 8 s (kept) | 805; 0 | 0; 0 | 9.7; 17.3 |

I had expected pacing to add no idle time. But few calls start while a backlog drains, so the virtual queue ran far ahead, and one run had its last retry 30 s after new calls were normal again.
The commit "Let the gateway's limiter follow only its own CPU time" has that variant. A constant wait limit of 1 s, without the 0.5 s, left 27,734 calls against 25,104 in one run at 1,800/s, so the shorter limit stays.
Recovery within 15 s is still not assured. HTTP/1.1 was not measured.

With a core of its own at 6,000/s, the gateway took 134, 134 and 133 µs a call, against 122, 121 and 139 µs. The new build also had other changes, among them a check of each payout's ID.
