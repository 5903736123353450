# Retries and timeouts of the Python and TypeScript clients

A client should get its receipt if any of its gateways can sign, and one slow request should delay no other. Testers showed five ways in which that failed: [failed results](bugs/outside-client-failover.md), [Retry-After](bugs/outside-retry-after-failover.md),
[a slow link](bugs/outside-fetch-timeout.md), [a stalled one](bugs/leads-python-attempt-has-no-deadline.md) and [a hung approval service](bugs/clients-hung-approver-delays-other-payouts.md).

## Who chooses the gateway

The transport had one index for all calls. The smallest fix would have advanced it after any failed result. We rejected that without building it: one payout that fails everywhere would move all new payouts with each retry, also to a gateway that is down,
and with two failing requests the index can return to a gateway before either has tried the other.

Each request now keeps an earliest time for each gateway that has failed it, and goes to the gateway whose time comes first. An untried gateway has no time, backoff and `Retry-After` set one, and an invalid answer sets infinity.
The shared index serves only first attempts. It moves when a whole call fails, or when a retry succeeds elsewhere, since both show that the gateway was the cause. A lookup that fails quickly does not move it.

There is one queue of first attempts, and one of retries for each gateway. Retries take at most half of the calls. A separate limit for each queue would have been simpler, but it would raise a client's load just when a gateway is overloaded.
After an outage, a backlog of retries therefore drains through 8 calls instead of 16. The separation alone did not fix the hung approval service: 184 of 1,920 payouts still took over 2 s, because first attempts share batches too. The gateway's change removed those.

## Stalled gateways

At first a timeout of 15 s counted the same as an immediate 429, so [one refusal sent a request back to a stalled gateway](bugs/readers-clients-return-to-stalled-gateway.md). The client now marks a gateway whose latest call took 2 s or longer to fail. A first threshold of 8 s [missed a gateway without a quorum](bugs/clients-return-to-cut-off-gateway.md).
Except for `overloaded`, the duration decides and not the kind of error, because Node's connect timeout of 10 s and a proxy's 504 cost as much as the client's own timeout.

We rejected two other rules without building them. A mark that expires after 15 s would send new payouts back after the next refusal, for as long as the outage lasts. A ban until then would leave no attempt within the 30 s if the other gateway is down and the stalled one has recovered.
So the mark lasts until a call to that gateway succeeds or fails quickly, and it changes only the order. A request prefers the others for 8 s or half of its remaining time, and goes to the stalled gateway at once if they can take it only later.

We first kept new requests where they were if all other gateways were marked. That was wrong, because a recovered gateway gets no call that would clear its mark, so [a later stall of the other one kept them there](bugs/money-clients-stay-on-second-stalled-gateway.md). A stall now always moves them.

## When an attempt ends

A deadline for the whole call fails large batches on a slow link, and a timeout for each read never ends a trickle. Both clients now require 64 KiB in each 15 s, so 16 calls need 0.56 Mbit/s.

`fetch` does not report the progress of an upload. A streamed body would, but the Fetch standard can turn status 401 into a network error for such a body. So an upload gets one more second for each 64 KiB, up to 10 s, which leaves time for a second gateway within the retry timeout.

Python's `http.client` has no such timeout, so it runs over a non-blocking socket of the client's own. The [guard against forks](bugs/clients-python-fork-deadlock.md) needed that socket too.

## What remains

The retry timeout still counts from the call. With two stalled gateways before a healthy one, the first requests use their 30 s up; later ones start at the healthy gateway. Starting an attempt after the timeout would break the documented meaning of that option.

A healthy gateway that refuses a request for over 7 s after the other's timeout still loses it to the stalled one. Only concurrent attempts at both gateways would avoid that choice.
