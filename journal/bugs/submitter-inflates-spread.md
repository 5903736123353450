# One submitter could make the others' large envelopes wait for 4 s

Status: fixed. Rank 2.

**Found by** a model that read [the wait for all copies](../full-links.md#five-holders-are-too-few).

**How it showed.** In the mempool's simulation, a submitter sent its fourth and fifth copy of a large envelope 1 s late, on congested links. Another submitter's envelope, which two reachable parties did not acknowledge, then waited for 4 s.

**Cause.** The wait is a multiple of the longest recent spread of the acknowledgements, and all submitters shared that value.

**Fix.** Each account has its own spread.

**Cost.** A submitter's first large envelope has only its own spread, and so waits for the last two copies less long.
In `BenchmarkReleaseClientsThatOverflowTheLinks`, the longest time without a block was 0.7, 0.3 and 0.2 s before, and 0.5, 0.9 and 0.4 s with this and the [later fixes of the stall](ignored-grants-stall-the-log.md).
The delay before a fetch, of at most 2 s, is still shared, because the submitter of a missing envelope is unknown. It holds back only a large envelope that its own client sent to fewer than five parties.

**Test.** `TestSpreadOfOneSubmitterDelaysNoOther` fails with a shared spread.
