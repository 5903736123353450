# `custody sign --policy` waited 5 s for each rejected receipt

Status: fixed. Rank 2.

**Found by** a model that tested the clients across changes of membership.

**How it showed.** With an outdated policy and unreachable public URLs, one row failed after 5 s and eight after 40 s.

**Cause.** Each rejected receipt of a batch asked the parties for later epochs again.

**Fix.** After a request that finds no later epoch, the verifier makes none for as long as that one took.

**Cost.** A receipt of an epoch that begins in that interval is rejected, and the command must be repeated.

**Test.** `TestRejectedBatchWaitsForOnePolicyFetch` counts 1,000 requests without the interval.
