# A recovered ledger paid the first payout of a stopped replacement

Status: fixed. Rank 1.

**Found by** a model that tested the fix of [an earlier recovery bug](review-recovery-pays-stopped-payout.md).

**How it showed.** A replacement in an unbooked batch became void, and the bank recorded its return and then lost the ledger. The recovered ledger rejected the replacement as void,
and accepted the superseded first payout, which the lost ledger had rejected. The bank paid the wrong account, both with a backup and with a successor. Nothing was paid twice.

**Cause.** A return of a payout that the ledger lacks stores only the ID. The ledger learned the family when a batch got the payout's line, which a rejected receipt never reached.
An expiry, a missing `--accept-account` and a submitter that may no longer replace the payout had the same effect.

**Fix.** A payout that already has a return skips the checks of voids, `pay_by`, execution and the submitter's prefix, since its batch omits it anyway. Its receipt must still be authentic, complete,
for this bank and permitted by its family. No format changes. Such a line now counts as accepted earlier instead of rejected, as in the lost ledger, and can be the only line of a batch.

**Test.** `TestRecoveredLedgerKeepsFamilyOfUnpayableReplacement` in `bank`.
