# Unapproved, completed and incoming rows were signed beside payable ones

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. `Approved` and `Pending` under `Approval Status`, `Not yet` under `Approved`, `D` and `C`
under `Debit or Credit`, and a JSON row without `approved` were all paid.

**Cause.** Rows had to agree only under a closed list of names, several statuses counted as one, any value that was not false was an approval, and an
absent member was not checked.

**Fix.** Under [the rule for columns](files-replaces-column.md), every row must have the same value, and it must be known as payable for that kind of
column. An absent member counts as empty.

**Options and wrong guesses.** `Pending` stays payable under `Status`, but not under an approval. Neither `Debit` nor `Credit` is payable, since
either can mean money going out. `State` is an address only if every value is a code of a US, Canadian or Australian region; accepting any short code
would pass `NEW` and `ERR`.

**Cost.** A file with a uniform `Dr/Cr` column, or with two payable statuses, is now refused.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused`.
