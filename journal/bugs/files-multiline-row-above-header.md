# A row with a line break above the header was skipped

Status: fixed. Rank 2.

**Found by** a model that tested payout files on real processes.

**How it showed.** After a sheet was sorted with its header, a row whose beneficiary had two lines was taken for two titles. `custody sign` exited with 0 without signing it.

**Cause.** The check for payouts above the header counted the values of each line, not of each record.

**Fix.** For signing, it also counts those of the record that starts on the line. It still tries only the header's separator, since a title can have many commas.

**Cost.** None.

**Test.** `TestRowWithALineBreakAboveTheHeaderIsNoTitle` in `internal/payoutfile` failed before the fix.
