# `--request-approval` passed rows that signing refuses

Status: fixed. Rank 2.

**Found by** a model that tested the approvals. Another model reproduced it on real processes.

**How it showed.** A request for approval contained a cancelled row, and a row whose `replaces` named another payee's payout. The approvers would have approved both without a doubt, and only the signing run refused them.

**Cause.** The command validated the file as `--dry-run` does, and made none of the lookups of a signing run.

**Fix.** It runs the signing run's checks, and looks up every row's own ID, since no answer to the row shows that the ID is cancelled or taken. It lists the refused rows, and writes no request.
If the token may not read receipts, an ordinary row passes unchecked.

**Cost.** One lookup for each row. A request of 20,000 rows took 6.0 s instead of 0.25 s, on two CPUs that also ran the cluster.
A later attempt to recover that failed. The command took 2.3 s of CPU time and the gateway 2.0 s, for 20,000 HTTP calls, and the parties 5.4 s for the 165 envelopes in which those arrived.
With 1,000 concurrent lookups instead of 512 it took 5.5 and 5.6 s, against 5.8 and 7.3 s, and would need more than the usual 1,024 descriptors. Only a route for many lookups would remove the calls, which the gateway [now has](approval-request-call-for-each-row.md).
Signing the same rows took 4.2 s.

**Test.** `TestApprovalRequestRefusesWhatSigningRefuses`.
