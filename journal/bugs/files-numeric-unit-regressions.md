# Fixes of titles, accounts and split values misjudged other forms

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of payout files on real processes.

**How it showed.** After commits d207230 and 74cff2e, rows in EUR passed below `Amounts: USD,Account: EUR` and three similar titles, and a split `1,250.00 (2 invoices)` was booked as 1.00. Thirteen correct files were refused, as below `Total amount in EUR 1000` or `Amounts in Z$`, or with the account `NOK 1234.56.78903`. `00001,250`, `Amounts in EUR 1’000` and `Unit: 0.01 EUR` still passed, and the error for `001,250` suggested an option that refused it.

**Cause.** Each pattern was written for the reported forms. A list of currencies continued across any word, and the library lacks the symbols of several currencies.

**Fix.** A list continues only across a conjunction. A symbol with unidentified letters excludes only currencies that are known to have another symbol. A split number is exempt only if it continues as a date or a sort code. The commas of a record are counted over all its lines. An IBAN's lost check digit is sought in its first group. A stated decimal separator read a padded group. [The next fix](files-business-unit-regressions.md) undid that and the conjunctions.

**Cost.** `Amounts in S$` passes above rows in a currency without a symbol, such as CHF.

**Test.** Seven tests in `internal/payoutfile` failed without the fix, among them `TestUnderstoodColumnIsAccepted`, `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows` and `TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount`.
