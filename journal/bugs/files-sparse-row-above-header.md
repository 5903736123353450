# A row with few values above the header was skipped

Status: fixed. Rank 2.

**Found by** a model that tested payout files on real processes.

**How it showed.** A profile had `account = "{IBAN} | {Account number}"` and a reference. After a sheet was sorted with its header, three of its five rows were taken for titles. `custody sign` and `custody reconcile --expected` exited with 0.

**Cause.** A line above the header counted as a payout only if it had about as many values as the profile has columns, up to five. A valid row leaves its unused alternative and its reference empty, and so had four.

**Fix.** The reader also applies the header's columns to the line. The line may be a payout if it has a value for each required field, and a number as its amount. Every valid row does.
A lower count would have refused titles of three cells. Requiring a valid row would still have skipped a debt with a wrong IBAN or an ambiguous amount. The count stays, because it finds rows whose cells have moved.

**Cost.** A title that has those values in those columns refuses the file, and the error names its line. A row with few values that also lacks a required one, or whose amount is no number, is still printed as a title.

**Test.** `TestRowWithFewValuesAboveTheHeaderIsNoTitle` in `internal/payoutfile` failed before the fix.
