# The TypeScript client's verification makes its own calls time out

Status: fixed. Rank 2.

**Found by** a model that made 100,000 calls at once.

**How it showed.** With a verifier, on three CPUs that also ran the cluster, 4,000 to 23,000 payouts failed, mostly with `unavailable`. Node took up to 2.5 GiB.

**Cause.** A worker sent its next batch before the last was verified. The unbounded verifications kept the event loop from reading responses until they timed out.

**Fix.** A worker verifies its batch, 16 receipts at a time, before it takes the next. In one run on the same busy CPUs, no call timed out and Node took 1.3 GiB. 80,000 payouts got receipts, and the other 20,000 got `overloaded` without being sent, because the retry timeout ended while they were queued. Such a burst needs a longer timeout.

**Test.** `TestTypeScriptClientBoundsVerifications`.
