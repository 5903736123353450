# Concurrent batches of ordinary payouts halted the log

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** Forty submitters each sent 15,000 payouts at once, and retried. Seven healthy parties finalized no block for up to 80 s, and nearly every request got `unavailable`.

**Cause.** Each client sent its whole call, whatever its grant. The mempools filled with different envelopes, and then refused those that a vote waited for. Only a block could have freed them.
On shared cores a second cause was stronger: decoding the flood took 40% of a replica's CPU time, on one goroutine for each connection, and every step of consensus waited behind those.

**Fix.** A client sends a large call as its credits return. A mempool always has room for a leader's proposals, for governance and for a submitter below its share, and expired envelopes leave its quotas.
Clients that ignore their grants share one tolerance, and one processor for decoding. [The design](../large-calls-and-full-mempools.md) has the trace, the bounds on memory and what remains.

The longest time without a new entry was then 0.4 s. With forty gateways of the previous release on the same five cores, it was still 6.7 s, which was [a bug of its own](ignored-grants-stall-the-log.md).

**Test.** `TestLivenessBesideClientsThatIgnoreTheirGrants`, `TestFullMempoolsDelayNoQuietSubmitter`, `TestBurstOfLargeCallsIsSignedAtCapacityAndDelaysNoQuietClient`, and the tests in the mempool's `quota_test.go`.
