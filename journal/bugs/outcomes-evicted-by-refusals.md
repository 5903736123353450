# One submitter could evict every submitter's outcomes

Status: fixed. Rank 2.

**Found by** a model that read the replica's client interface.

**How it showed.** By reading, about 160 envelopes of refusals fill the 64 MiB of retained outcomes, so a late or repeated submission of another submitter gets no answer. It was shown in a unit test only.

**Cause.** All submitters shared one queue.

**Fix.** Each has its own, and the largest loses its oldest outcomes.

**Cost.** None measured.

**Test.** `TestSubmitterCannotDisplaceTheOutcomesOfAnother` in `internal/replica/clientapi`.
