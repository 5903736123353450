# A title could give the amounts another currency than the rows

Status: fixed. Rank 2.

**Found by** a model that read the checks of payout files.

**How it showed.** In a test of the package, `Amounts in JPY` above rows in EUR passed.

**Cause.** The [check for units](files-amount-unit.md) took any currency for a whole unit, and never compared it with the rows.

**Fix.** If titles have a currency's code, symbol or common name after `in`, `currency` or a parenthesis, each row must have one of those currencies. Refusing all such titles would stop `Amounts in EUR` above rows in EUR, and comparing every currency in a title would stop `Payouts from the USD account`.

A tester found that the first version refused correct files under `(R$)`, `Egyptian pounds` or `(Sterling Bank)`. A phrase in parentheses now states nothing, and [a symbol with letters](files-title-currency-not-recognized.md) is read whole. A second tester found that `(January) USD account` and `Amounts for Sterling Ltd` stated a currency, which they no longer do. That change let `Currency (ISO): JPY` pass, as a third tester found, so the text in parentheses is now read separately.

**Cost.** A title that names only some of a file's currencies must be deleted. `dollars` and `$` match every dollar.

**Test.** `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows` in `internal/payoutfile` failed before the fix.
