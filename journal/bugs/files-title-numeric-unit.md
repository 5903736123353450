# A title that stated its unit with a number was ignored

Status: fixed. Rank 1.

**Found by** a model that tested payout files and the bank on real processes.

**How it showed.** Below `Amounts in EUR 1,000`, `Amounts in 0.01 EUR` and seven similar titles, 1250 was booked as 1250.00 EUR.

**Cause.** [The check](files-amount-unit.md) read only the letters after `Amounts in`, and nothing after a currency.

**Fix.** A power of ten in that position is a unit, and so are `000's`, `100ths`, `euro ct` and `EUR MM`. `Total in EUR 1000` is a total, and passes.

**Cost.** A title such as `Amount in EUR 1000` must be deleted, even if it states a total.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused` in `internal/payoutfile` failed without the fix.
