# `set-keys` gave up a sole period in which the bank had paid

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it showed.** A bank moved a key with a past time, and the next bank paid a payout again. `set-keys` had exited with 0 on a successor, on a batch that `97c0637` wrote, and for a list that dropped `sole` or had a later `FROM`.

**Cause.** The check skipped the import and each batch without a recorded log time, and looked only at new `UNTIL`s.

**Fix.** It subtracts the new periods from the old ones. A batch records its earliest log time too, so that an unused start of a period can still be removed. Without log times, the journal record's time is the bound. The import records the keys of its messages.

Refusing to remove a key altogether would close one more path, but a bank must be able to stop paying for a key at once. Treating imported IDs, which name no key, as payouts of every key would forbid any correction of the list's past.

**Cost.** Without log times the check can refuse a harmless change of the past. That bound is by the local clock, which a run allows to be 5 s slow and `init` does not check. A removed key and imported IDs are not checked.

**Test.** `TestSolePeriodOfPaidPayoutCannotBeGivenUp` in bank.
