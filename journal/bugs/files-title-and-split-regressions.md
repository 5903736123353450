# A change of the checks of titles and split values misjudged five forms

Status: fixed. Rank 2.

**Found by** a model that tested commit 952271d on real processes.

**How it showed.** Rows in EUR passed below `Payouts (amounts: USD)`, and `Smith, John` passed beside a quoted address with many commas. Three correct files were refused: with lines that end in a comma, `100,20-00-00 12345678` and `100,15.01.2099`; and rows in EUR below `Total amount: USD 5.00 and EUR 7.00`.

**Cause.** The label `amounts` was read only outside parentheses, and with one token. The count of spaced commas included those inside cells. The pattern of a split number ignored what followed its digits.

**Fix.** The label is read in every phrase, and starts a list. Only commas between cells count. A split number may have no further digits but a fraction and an exponent.

**Cost.** None.

**Test.** `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows`, `TestTrailingCommaOfTheHeaderDoesNotHideASplitName` and `TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount` in `internal/payoutfile` failed without the fix.
