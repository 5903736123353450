# The third version of the title checks passed more wrong files

Status: fixed. Rank 2.

**Found by** a model that tested commit cfe2bb7 on real processes.

**How it showed.** 1250 was booked as 1250.00 EUR below `(Unit: EUR 1,000)` and five similar titles, and rows in EUR passed below `Amounts: USD,Settlement: EUR`. A correct row was refused below `Payouts in GBP/USD/EUR 09.01.2027`.

**Cause.** `Unit` had to follow a cell separator, the label `Amounts` started a list across any word, and a date counted as a rate.

**Fix.** `Unit` counts unless a word such as `Business` precedes it. After `Amounts`, only a conjunction starts a list. A rate has one decimal separator.

A further tester found that this passed `Unit:` with its value in the next cell, and a rate that ends a sentence, and refused `Amounts: USD, EUR`. Those three forms are corrected, and the same tests failed without that. So are `Fee/unit: EUR 0.01`, which was refused, and `USD 500.00, EUR equivalent 460.00`, which the comma let pass.

**Cost.** None.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused` and `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows` in `internal/payoutfile` failed without the fix.
