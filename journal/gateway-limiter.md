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
Each refusal now reserves the next free time of a virtual queue that advances at the last second's rate of started calls. With the new calls, that still saturates the gateway, so it should add no idle time at the end.
The delay of HTTP/1.1, which grows with the overload's duration, was not reused: by calculation it adds up to 11 s to a recovery of 10 s.
