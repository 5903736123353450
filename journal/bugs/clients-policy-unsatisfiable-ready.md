# A gateway with an unusable policy was ready, and logged payouts without a receipt

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** With a quorum of 6 in its policy, about 40% of payouts got 503 and all seven parties were blamed. With another log key all failed. They were logged, and `/readyz` was 200.

**Cause.** A party answers with any five cosignatures, and nothing compared the policy with the cluster.

**Fix.** `client.New` refuses a policy that does not accept every five parties. The parties name the log key in their answers to a ping, and one that names another gets no envelope. Three of them make the client unready.

**Cost.** A gateway with a stricter quorum no longer starts.

**Test.** `TestPolicyWithAnotherLogKeySendsNothing`, `TestTwoPartiesCannotDenyTheLogKey` and a case of `TestNewRejectsInvalidConfiguration` in `client`.

**Without the fix.** The first test times out if a party with another log key stays ready, and the case of `New` fails without the check of the quorum. The second test guards against a fix that goes too far, and was not tried.
