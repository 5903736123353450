# The messages that a gateway looks up were outside its memory budget

Status: fixed. Rank 2.

**Found by** the model that read the gateway's lookups while it checked [the peak memory](../gateway-memory.md#under-a-cap).

**How it showed.** It did not show in a run. A call to `/v1/payouts` keeps the receipt of each first payout, and now also of each conflicting ID. Such a message can have 16 KiB, so five calls of 15,000 payouts could hold 1.2 GB.

**Cause.** A lookup was charged 2 KiB for its receipt, whatever the message.

**Fix.** A message above 1 KiB is charged when it arrives. Without room for it, its payout gets `unavailable`.

**Test.** `TestMessagesThatLookupsReturnAreCharged`.
