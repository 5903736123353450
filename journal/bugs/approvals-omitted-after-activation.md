# Payouts with valid approvals got `approval_required` just after the activation

Status: fixed. Rank 2.

**Found by** the model that [reviewed approvals and tokens](../review-approvals.md), on real processes.

**How it showed.** A test activated the rules, set approvers and signed an approved file at once. Its large rows were refused with "0 of the 1 approvals".

**Cause.** The SDK omits approvals while the last pongs of five parties name earlier rules, because such parties drop the envelope. Those pongs were older than the activation.

**Fix.** `approval_required` proves that the rules are active. So for a request whose approvals the SDK omitted, it becomes `unavailable`, and the retry follows a newer pong.

**Cost.** Such a call is repeated.

**Test.** `TestRequestIsNotRefusedForApprovalsThatTheClientOmitted` in `client`, and `TestApprovalsAcrossActivationAndRotation` in `test/approvers`.
