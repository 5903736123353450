# A title can contradict the rows in a form that the checks do not know

Status: fixed. Rank 2.

**Found by** five models that tested the checks of payout files in turn.

**How it shows.** Rows in EUR are signed below `Amounts in USD,Settlement: EUR`, and rows in CHF below `Amounts in S$`. The summary prints the title. `Amounts in EUR` with `1000` in the next cell passes too, and correct rows in EUR are refused below `Amounts: USD; EUR`.

**Cause.** A title is free text. The first has the form of `Account currency: USD,Payout: EUR`, below which rows in EUR are correct.

**Attempts.** Each tester broke the previous version in both directions: [first](files-title-and-split-regressions.md), [second](files-numeric-unit-regressions.md), [third](files-business-unit-regressions.md) and [fourth](files-unit-label-regressions.md).
A list that continues only across a conjunction refused this title, but also correct ones. Refusing every title would refuse ordinary exports.

**Fix.** The check [parses no grammar](../payout-profiles.md). The currencies that the titles mention must be exactly those of the rows, and `--accept-value` overrides a wrong refusal.
A unit in unknown words is a documented limit.

**Test.** `TestCurrenciesOfTheTitlesMustBeThoseOfTheRows`.
