# The second version of the title checks refused ordinary reports

Status: fixed. Rank 2.

**Found by** a model that tested commit 7154524 on real processes.

**How it showed.** Thirteen correct files were refused, as below `Business Unit: 1000 EMEA` and `Amounts in EUR, Swiss francs`. Rows in EUR passed below `Payouts (USD) / EUR rate 0.92`, and a split `12,50 inkl 19% MwSt` was booked as 12.00. `001,250` could be signed as 1250 with an option, and `--expected` without it then reported a theft.

**Cause.** Any three capitals counted as a currency, and any word as a month. The list of conjunctions was incomplete. Signing had a reading that `--expected` lacked.

**Fix.** The codes and months are the real ones, and `Unit` must start its cell. The conjunctions are deleted: only an account or a rate ends a list. A padded group is never signed.

**Cost.** A file with padded thousands must lose its zeros. A title is free text, so a second currency that it mentions in another way can still pass.

**Test.** `TestUnderstoodColumnIsAccepted`, `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows` and `TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount` in `internal/payoutfile` failed without the fix. `TestZeroPaddedAmountWithThreeDigitsAfterItsSeparatorIsAmbiguous` requires the refusal.
