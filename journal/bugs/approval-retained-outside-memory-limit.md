# An abandoned call kept its whole approval files outside the gateway's memory limit

Status: fixed. Rank 2.

**Found by** the model that [reviewed approvals and tokens](../review-approvals.md), after their author had named the risk.

**How it showed.** A decoded request of one payout referred to all leaves of its approval, which a body of 64 MiB can have 1.5 million of. The SDK keeps a request that it has sent for up to 12 s, and a caller that leaves releases its memory at once. No gateway was seen to run out of memory.

**Cause.** The SDK counts only the messages of its requests.

**Fix.** The gateway narrows each approval to the payouts of its call as it decodes the body.

**Cost.** It hashes each message once more, and only if an approval has more leaves than the call has payouts.

**Test.** `TestDecodedRequestRetainsOnlyItsPartOfAnApproval` in `internal/gateway`.
