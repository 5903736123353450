# A payout that its ID had made known was never compared with its row

Status: fixed. Rank 1.

**Found by** a model that tested the monitor's fixes.

**How it showed.** The monitor had `--expected` and `--expected-ids`. A single pass read the payout file while an export had written nothing yet, and accepted a thief's payout under a listed ID. In another run the merchant appended an ID 2 s before its row, which cleared the alert for a thief's payout. No later pass raised either, although the receipt contradicted the row.

**Cause.** [Waiting for the row](monitor-id-accepted-before-row.md) covered only the grace period of a pending entry. Acceptance by an ID was still final.

**Fix.** A payout that becomes known without a row joins the list `uncompared`, and is compared when its row appears.

**Options.** Comparing every row with its receipt after each read needs no state, but misses a theft of which the merchant has no receipt.

**Cost.** With both options, `keys.json` holds up to 100,000 such payouts. Beyond that the oldest is dropped, and stays known by its ID.

**Test.** `TestPayoutKnownByItsIDIsComparedWithALaterRow` in internal/verify/monitor failed before the fix.
