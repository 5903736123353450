# A title with two currencies could refuse one of them

Status: fixed. Rank 2.

**Found by** a model that tested the fix that caused it.

**How it showed.** Correct rows in EUR were refused below `Payouts (USD) and EUR`.

**Cause.** [The check](files-title-currency.md) read the parentheses separately, and no label preceded `EUR`.

**Fix.** A currency in parentheses starts a list if a conjunction, `/`, `&` or `+` follows it. Accepting every currency that a title mentions would be simpler, but would pass rows in EUR below `Amounts in CNY (1 EUR = 8 CNY)`.

**Cost.** None.

**Test.** `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows` in `internal/payoutfile` failed without the fix.
