# The monitor forgot a receipt that arrived after its payout had moved to a segment

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the readers.

**How it showed.** A payout was known by its ID, and 21,000 later ones moved it to a segment. Its receipt appeared and was rotated away. Its correct row then raised `unknown_payout`.

**Cause.** A segment had only the hashes that were known when it was written, and only new rows made the monitor search the segments.

**Fix.** The fingerprints record which payouts lack a hash. A new receipt for one of them moves the segment back to memory, from where it is written again. A receipt without its instruction counts as no hash, and replaces none. Each read of new receipts costs one lookup for each such fingerprint, and one rewrite for each segment that it concerns.

**Test.** `TestSegmentRetainsALateReceipt`.
