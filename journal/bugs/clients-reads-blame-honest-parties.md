# Polling allowances made the gateway penalize healthy parties

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** A caller polled allowances, or an unused request ID, once a second. The standing of three or four healthy parties then exceeded the threshold of the alert for slow signers.

**Cause.** If an outcome refuses every request, a party refuses the envelope's jobs. Those refusals reached the SDK before the third outcome, and counted as faults.

**Fix.** A refusal before the outcome counts only once other parties have done the task. A party that does refuse wrongly is therefore avoided about one commit later. A query for allowances starts no job.

**Test.** `TestRefusalBeforeTheOutcomeIsAFaultOnlyIfOthersDoTheTask`.
