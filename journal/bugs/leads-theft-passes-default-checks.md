# `reconcile` and the monitor passed a theft on receipts alone

Status: fixed. Rank 1.

**Found by** a model that followed up the limits which the manual admitted.

**How it showed.** A thief signed EUR 90,000, the owner fetched that receipt, and the operators voided the payout. Without `--expected`, `reconcile` and `monitor --receipts` both exited with 0.

**Cause.** Both took a receipt as proof of intent unless told otherwise, and `reconcile` fetched the voids only with `--expected`.

**Fix.** `reconcile`, and `monitor` with `--receipts`, require the user's own records or `--receipts-only`. `reconcile` always reports void payouts.
This stops existing jobs on purpose. Without `--expected`, `reconcile` now also needs five reachable parties, because it must know that its list of voids is current.

**Test.** `TestReceiptsAloneSufficeOnlyOnRequest`.
The original reproduction was rerun as it was, and with `--receipts-only`.

The script that showed the bug now ends at the usage error, since it lacks `--receipts-only`. A copy with that option passes.
