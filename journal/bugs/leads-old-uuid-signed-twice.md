# A UUID from before version 5 was signed again, also after its cancellation

Status: fixed. Rank 1.

**Found by** a model that followed up leads.

**How it showed.** A UUID that was cancelled in upper case under version 4 still got its proof under version 5, and the platform reissued the payout. The lower-case request was signed too, and the bank paid the invoice twice.

**Cause.** The index has an entry from before version 5 only under its own bytes, and a signing request searched only its own and the canonical spelling.

**Fix.** From block version 6, every lookup also searches a second index, which has those entries under their canonical forms. [The design](../old-uuid-index.md) has the options and the costs.

Under version 5, the SDK cancels the canonical form too before it returns a cancellation in another spelling. That takes a second round through the log for such a call. It cannot help a payout that was reissued before the upgrade, and it does not find an old request in mixed case; version 6 closes both.

**Test.** `TestVersion6FindsEverySpellingOfAnOldUUID` compares random logs with a model. The other tests of `old_uuid_test.go` cover joiners, replays and a lost, damaged or foreign index. `TestEverySpellingFindsAnEntryOfVersion4FromVersion6` checks the verdicts, and `TestSpellingsOfAUUIDArePaidOnce` takes a real cluster through versions 4, 5 and 6.
