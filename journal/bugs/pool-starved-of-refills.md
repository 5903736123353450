# One client of a submitter got no nonces at a saturated signer

Status: fixed. Rank 2.

**Found by** the model that [replaced the credit window's rule](../credit-rule.md), in the parties' traces of four clients that overloaded one core with scalar arithmetic.

**How it showed.** One client got no answer for up to 4.4 s, while the other three were served. The highest p99 of accepted calls was 2.1 to 4.6 s in four runs, and 2.5 to 3.2 s with the earlier window.

**Cause.** A signer refilled the smallest pool of an account. A pool that had too few nonces for its next job stayed larger than those that others kept emptying.

**Fix.** The pools take turns. Four runs then had 1.7 to 2.4 s, and each client got 24 to 26% of the receipts.

A related case was found by reading. With 400 clients a pool holds 128 nonces, so each larger job needs one of at most 128 reservations, which then displace one another.
A signer now announces that depth, and a client divides its tasks to fit the third-lowest.

**Cost.** Beside hundreds of clients, a busy one has smaller jobs.

**Tests.** `TestPoolIsRefilledBesideOneThatIsAlwaysEmpty` and `TestTaskSizeFollowsTheFairDepthOfThreeParties`.
