# Jobs that only read had no limit on their rate

Status: fixed. Rank 2.

**Found by** a model that listed what a client can make a replica spend.

**How it showed.** A client that repeats a job of `KIND_READ` got up to 2 MiB for each job of a few hundred bytes, as fast as the store could read. The responses share the uplink with the votes. In a test, 20 reads of 1 MiB took 0.2 s.

**Cause.** Only envelopes use credits, and any number of jobs can name one envelope. A decided envelope can also be submitted again without being ordered.

**Fix.** An ordered envelope pays for two reads of each position at each party, over all its submissions and connections. Further reads wait for their submitter's rate: 2 MiB a second after a burst of 16 MiB.
One rate for all reads would have had to be either too low for honest lookups on a fast link, or no bound on a slow one.

**Cost.** The SDK reads a position once, and again only while an archive is slow or after a fault. Over 8,000 such repeats a second now wait. The first two reads are paid at the response size that the client states. [An understated size](understated-response-size.md) was fixed later.

**Test.** `TestRepeatedReadsOfAnEnvelopeAreLimitedByRate` and `TestOnlyTheRepeatedReadsOfASubmitterWaitForItsRate` fail without the fix.
