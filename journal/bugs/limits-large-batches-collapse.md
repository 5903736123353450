# Concurrent large batches stopped each other while their callers retried

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** Four gateways each got 2,900 messages of 16 KiB, on links of 100 Mbit/s. After 37 s, 868 of 11,600 had a receipt, and none had been refused as `overloaded`.

**Cause.** Each client queued 16 MiB on every connection. The signing jobs waited behind those envelopes until the calls had timed out, and the retries waited behind the abandoned frames.

**Fix.** A large call is sent as its credits return, so the connections hold no more than the grant. A request that is still unsent after 7 s gets `overloaded`, and the retry continues there. All 11,600 then had a receipt after 24 s.
[The design](../large-calls-and-full-mempools.md) says why the order of frames on a connection is unchanged.

**Test.** `TestBatchOfLargeMessagesDoesNotFillTheLinks`, `TestRequestThatWasNeverSentIsOverloaded` and `TestCallThatIsCutOffKeepsItsUnsentRequestsOverloaded`.
