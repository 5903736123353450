# Two liars can get an honest submitter penalized for an hour

Status: deliberate. Rank 2.

**Found by** a model that reviewed [the submitter's penalty](../review-last-changes.md).

**How it showed.** Two faulty parties call every copy late, and fail as leaders twice. If one copy also reaches one honest party 50 ms late each time, the submitter's envelopes wait for five acknowledgements for an hour.
Its median rises from 96 to 120 ms at a round trip of 30 ms. No promise is broken.

**Cause.** One claim of a late copy suffices, if the fifth acknowledgement was late too.

**Options.** Three claims would prove an honest one. But with two parties down, a submitter delays the quorum by omitting one party, so there is only one claim, and it could then end a term every minute
(`TestOmittingOneOfFivePartiesEndsAtMostTwoTerms`). A party cannot tell that case from a false claim: both are one peer's word. One network delay for one submitter is the smaller harm, so I changed nothing.

**Why it stays.** The only design without penalties has no early proposals, which [gives every submitter this latency all the time](../early-proposals.md).

**Test.** `TestLateFifthAcknowledgementIsPenalizedOnlyWithAClaim` replaces the expected failure, and asserts both outcomes.
