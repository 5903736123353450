# A title with two currencies can refuse one of them

Status: open. Rank 2.

**Found by** a model that tested the fix that caused it.

**How it shows.** Correct rows in EUR are refused below `Payouts (USD) and EUR`.

**Cause.** [The check](files-title-currency.md) reads the parentheses separately, and no label precedes `EUR`.

**Attempts.** None yet.

**Test.** `TestTitleWithACurrencyAfterParenthesesAcceptsIt` is an expected failure.
