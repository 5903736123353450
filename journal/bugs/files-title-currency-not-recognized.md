# A title's `US$` stated no currency

Status: fixed. Rank 2.

**Found by** a model that tested the checks of payout files.

**How it showed.** `Amounts in US$` passed above rows in EUR, which were signed as EUR.

**Cause.** [The check](files-title-currency.md) ignored a symbol with letters, since its first version had read only the `$`, and so refused `R$` above rows in BRL.

**Fix.** Such a symbol stands for the currency whose code, English symbol or country its letters give. Other letters, as in `S$`, exclude only the currencies that have another symbol. A title remains free text: `USD payouts` states nothing, since it may name an account, and the summary prints it.

**Cost.** A title such as `Payouts (US$)` above rows in several currencies must be deleted.

**Test.** `TestLettersBesideASymbolSelectItsCurrency` and `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows` in `internal/payoutfile` failed without the fix.

**Later.** The cases of the first test are now part of the second.
