# A profile's prefix or bank code hid a damaged cell

Status: fixed. Rank 1.

Found by a model that gave the same cells to the reader with and without a profile. With `"bills-{No}"`, the IDs `8-Jan`, `1,001`, `000` and `Total` were signed.
With `"{Sort code} {Account number}"`, so was the account `401276 pending`. JSON's `false`, which some programs write for a missing value, was signed as an ID, a name and an account number.

**Cause.** The checks saw only the joined text, and a profile read every JSON literal as text.

**Fix.** The check of request IDs applies to each cell of the ID. The check of accounts also applies to the cell whose column is named as an account. A field takes only strings and plain numbers.

**Cost.** An account's column with an unknown name is still checked only together with its bank code.

**Test.** `TestFileThatContradictsItsProfileIsRefused`.
