# Splitting an old envelope reordered requests with one ID

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** A batch had the replacement of an old payout, and later the same ID without `replaces`. With a party down, the later request took the ID, so a bank would have paid it beside the old payout.

**Cause.** The parties report a replacement as old because of the payout that it replaces, but not the other requests with its ID. The SDK split the envelope by position, and the fresh part was ordered first.

**Fix.** A request counts as old if any request of the envelope with the same canonical ID does. It then waits with that one.

**Test.** `TestSplitKeepsTheOrderOfRequestsWithOneID`.
