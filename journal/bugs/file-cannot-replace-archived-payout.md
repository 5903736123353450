# `custody sign` could never sign the replacement of an archived payout

Status: fixed. Rank 2.

**Found by** a model that tested the real programs after all parties had lost an old message.

**How it showed.** A file had a first payout and its replacement. The first row got its receipt, and the second `archived`, in every run. The manual also told the users of the Python client to send both in one call, which that client cannot do.

**Cause.** The check of a replacement took its first payout only from a lookup.

**Fix.** After `archived`, it takes that receipt from the earlier output or the withheld receipts, verifies it, and makes the same checks. So a file that brings both rows for the first time needs two runs, and the refusal says so.
The clients were [fixed later](clients-cannot-replace-archived-payout.md).

**A second find.** `--request-approval` has no earlier output, and so still refused the row, which could then never be approved. It now leaves that check to the run that signs (`TestApprovalRequestRefusesWhatSigningRefuses`).

**Test.** `TestOutputSuppliesAnArchivedFirstPayout` fails without the fix.
