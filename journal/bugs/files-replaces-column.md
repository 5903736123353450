# A column `replaces (optional)` was not signed, so a reissue was paid twice

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. The row was signed as a fresh payout with exit code 0. `Replacement`, `Original ID` and
`account (optional)` were dropped too.

**Cause.** An unsigned column was refused only if its name was on a list of suspicious ones. Such lists had now failed three times.

**Fix.** The rule is reversed. A column passes only if it is empty, has a harmless name, or is a status, approval, hold or direction with one known
payable value in every row. One error names all others. Patterns for suspicious names only choose its text, so that `--ignore-column` is suggested for
a merely unknown column alone. Ignoring such a column keeps the checks of its values; `--unchecked-column` is the way out when one of those is wrong.
Files for `--expected` keep the earlier rules, because they may be signed already.

**Options and wrong guesses.** A longer list of names would fail a fourth time. `Notes` is not harmless, since it may say anything. Of 194 runs on
three files and their variants (separators, encodings, titles, forms of numbers and dates), 190 gave the release's output and exit code. Three had an
added column `Remarks`, and one had IDs such as `1001.0`; these are now refused.

**Cost.** Jobs whose files have other columns need `--ignore-column` once.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused`, `TestUnderstoodColumnIsAccepted`, `TestOneErrorNamesAllColumnsAndSuggestsIgnoringOnlyUnknownOnes`,
`TestValuesAreCheckedUnlessTheirColumnIsIgnored`.
