# A return under the imported spelling permitted no replacement

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it showed.** The import had `PAYOUT-1` for `payout-1`. `bank return PAYOUT-1` exited with 0, but the replacement was rejected as already paid, so the debt stayed unpaid.

**Cause.** The return was stored under the given spelling, and the family's check looks for the logged one.

**Fix.** `return` refuses an ID that matches the import but is not in the log, and asks for the receipt's spelling. Such an ID can have no replacement. Letting the return cover every variant could free two payouts for one return.

**Cost.** One lookup in the log for each return of an imported payout.

**Test.** `TestReturnNeedsLoggedSpelling` in bank.
