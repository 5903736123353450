# An unresponsive approval service delays payouts that need no approval

Status: fixed. Rank 2.

**Found by** a model that tested the clients.

**How it showed.** The approval service was paused, and one payout in 25 needed it. Payouts of another key, sent through the same Python client, had a p99 of 3.5 s.

**Cause.** Each batch with a large payout waited the service's whole timeout, because the gateway did not remember that the service was down. The client merged the retries of those payouts with new ones.

**Fix.** After a call has timed out, the gateway [waits only 0.25 s](../gateway-rounds.md#a-service-that-hangs) for that service, until it answers again. The service treats its endpoint alike. The script now shows a p99 of 0.42 s, and no miss in 1,920 payouts.
The batches of an outage's first 3 s still wait for the whole timeout. After an outage, a service that needs more than 0.25 s leaves payouts `unavailable` until its first answer.

Both clients also keep retries out of the batches of first attempts, and give them at most half of the calls. That alone left 184 misses and a p99 of 3.2 s. With both changes the p99 was 0.28 s.

**Test.** The case `slow retries` in `TestClientsWithFaultyGateways`, and `TestServerThatHasTimedOutGetsAShortWaitUntilItAnswers` in `internal/approver/service`.
