# `--request-approval` passed rows that signing refuses

Status: fixed. Rank 2.

**Found by** a model that tested the approvals. Another model reproduced it on real processes.

**How it showed.** A request for approval contained a cancelled row, and a row whose `replaces` named another payee's payout. The approvers would have approved both without a doubt, and only the signing run refused them.

**Cause.** The command validated the file as `--dry-run` does, and made none of the lookups of a signing run.

**Fix.** It runs the signing run's checks, and looks up every row's own ID, since no answer to the row shows that the ID is cancelled or taken. It lists the refused rows, and writes no request.
If the token may not read receipts, an ordinary row passes unchecked.

**Cost.** One lookup for each row. A request of 20,000 rows took 6.0 s instead of 0.25 s, on two CPUs that also ran the cluster.

**Test.** `TestApprovalRequestRefusesWhatSigningRefuses`.
