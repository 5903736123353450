# A submitter that ends its submissions early raises its grant

Status: open. Rank 2.

**Found by** the model that simulated [the forty gateways](ignored-grants-stall-the-log.md). It was not run on real processes.

**How it shows.** One submitter's 32 connections each send 15,000 payouts, release the submissions after 1 s, and repeat them. The simulated log applies 50,000 credits a second, and decoding takes no time.
Another submitter then waits for about 6 s, and for 7.7 s with releases after 0.5 s. With the 9 s of an SDK it waits for 2.0 s. Neither SDK releases an unordered envelope when its caller leaves, so this takes a modified client.

**Cause.** A release within 2 s counts as a delivery even if the party has not committed the envelope, because faster parties may have answered it. The measured throughput so follows the releases, and the grant grows with it.
The abandoned envelopes count against that larger grant.

**Tried.** Counting only committed envelopes gave 4.1 s in both cases, which is still a miss. It would also lower the grants of each party that lags, and no test covers that cost. So the rule is unchanged.

**Test.** `TestSubmitterThatEndsItsSubmissionsEarlyCausesABoundedBacklog`.
