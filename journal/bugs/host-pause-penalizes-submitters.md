# A host's pause penalized honest submitters

Status: fixed. Rank 2.

**Found by** a model that read the mempool's penalties.

**How it showed.** In the mempool's simulation, two parties were down and a third read its copy of an envelope after a pause of 200 ms. All five then stopped proposing that submitter's envelopes early, for 3.2 s at first.
Each call took a network delay and an fsync longer. That applies to every submitter with an envelope in flight.

**Cause.** A party called a copy late by its own clock, also if it had not been running.

**Fix.** A party that misses a deadline of its event loop by over a grace period neither claims nor penalizes lateness for the envelopes that it has learned of until a grace period later.

**Cost.** A submitter that omits a party escapes its penalty while that party's host keeps pausing. A pause that passes no deadline is not noticed.

**Test.** `TestPauseOfAHostPenalizesNoSubmitter` fails without the fix. It reports the pause itself; no test pauses the event loop.
