# Cents were signed as euros

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. A title with `(cents)`, a column `Unit` with `EUR cents`, and `amount_in_cents` with
`true` each led to a payment of 100 times the amount.

**Cause.** A unit was recognized only as a whole cell or after the word `in`, only in the plural, and never in a column's name.

**Fix.** Such columns fail [the rule for columns](files-replaces-column.md), whatever they hold. A title is refused if it names a unit anywhere, and a
cell if it holds a unit with at most a currency. The summary prints the titles.

**Options and wrong guesses.** Titles are free text, so their check remains a list and misses units that it does not know, such as satoshis. Refusing
all titles would refuse ordinary exports. A unit word anywhere in a cell would refuse `Thousand Oaks`.

**Cost.** A title that has a unit word by chance must be deleted.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused`, `TestAcceptedTitleIsNotCompared`.
