# Idle gateways held the nonces that a busy one needed

Status: fixed. Rank 2.

**Found by** a model that tested the limits of the flow control on real processes.

**How it showed.** Fifteen gateways were connected and sent nothing, while one sent 12,000 payouts/s at a round trip of 80 ms with two parties down. It refused 46,200 of 180,100 payouts, and 83,000 at 120 ms. Without the idle gateways it refused none.

**Cause.** Every gateway requests 12,000 nonces, and the signer divided its 51,200 by those requests. The busy pool got 711, and can spend its depth only once in a round trip.

**Fix.** Up to half of the budget first covers the nonces that each pool has used within 2 s, and the rest is divided by the requests as before. A pool whose use outgrows its depth causes a new division at once.
Equal clients get the same depths as before, and an idle one keeps at least half of its earlier part.

| Rejected option | Why |
|---|---|
| Count a pool as idle or active. | A gateway with one call a second would take a full part. |
| Let reservations grow with the use. | They displace one another, and never expire. |
| Let an idle gateway lower its request. | It would not reach the released gateways. |

**Cost.** An idle pool above its new depth is evicted and refilled, which costs its client a round trip if it signs at that moment.

**Test.** `TestBusyPoolGetsItsDepthBesideIdleOnes` failed with 44 of 1,024 nonces. `TestBusyPoolsLeaveHalfOfItsShareToAnIdleAccount` bounds the cost. The tester's case now refuses none of 180,100 (one run), and the busy pools hold over 11,000 nonces.
