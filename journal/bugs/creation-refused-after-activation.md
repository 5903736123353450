# The creation of a key was refused just after the activation

Status: fixed. Rank 2.

**Found by** the model that [reviewed approvals and tokens](../review-approvals.md), by reading the code.

**How it showed.** Just after the operators had activated block version 5, `CreateKeys` answered `forbidden` and said that they had not.

**Cause.** The SDK refuses without an envelope while five parties name earlier rules, and it read pongs that were older than the call.

**Fix.** That refusal now needs the answers to pings that were sent during the call.

**Cost.** Before the activation, the refusal takes a round trip.

**Test.** `TestCreationJustAfterTheActivationIsNotRefusedForOutdatedPongs` in `client`.
