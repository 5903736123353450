# After an outage, a submitter could keep a party from fetching envelopes

Status: fixed. Rank 2.

**Found by** a model that [reviewed the catch-up](../review-prepared-votes.md), by reading.

**How it showed.** A party that has caught up fetches no pending envelope while clients resend theirs, and each copy extends that wait. In the mempool's test, a party was behind for 20 s, and a submitter then repeated one envelope.
The party did not fetch another envelope that all its peers held. A quorum that needs this party would have waited too.

**Cause.** The wait was limited to half of the time for which the party was behind. That includes an outage in which it waits for reports, so only the envelope's lifetime of 30 s bounded the wait.

**Fix.** The wait also ends 2 s after the catch-up.

**Cost.** If resending takes longer than that, the remaining envelopes can arrive twice.

**Test.** `TestRepeatedCopyDelaysFetchesByAtMostTheLongestWait`.
