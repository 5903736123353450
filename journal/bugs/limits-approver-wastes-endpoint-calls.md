# The approval service times out an endpoint that answers in time

Status: fixed. Rank 2.

**Found by** a model that tested the documented limits.

**How it showed.** At 200 payouts a second and 1.3 s for each call to the endpoint, 29% of the payouts got `unavailable`.

**Cause.** The service started a call every 2 ms, so all 32 started together and ended together. A payout spent its timeout waiting for a free call.

**Fix.** The gap between two calls grows with the square of the calls in flight, so that starting all 32 takes one timeout. That needs no estimate of the endpoint's speed, and so also covers a sudden slowdown.
The gap stays at 2 ms for up to three calls in flight, and is at most 176 ms with the default timeout. Full batches start without a gap, and a timeout behind them names that wait. The script now shows 0 failures in 2,400.

**Test.** `TestSlowEndpointAlwaysHasAFreeCall` in `internal/approver/service`.
