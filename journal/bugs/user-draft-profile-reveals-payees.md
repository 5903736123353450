# The draft profile shows every payee to the parties

Status: fixed. Rank 1.

**Found by** a model that followed the guides as a new user.

**How it showed.** A user filled in every blank of the draft and signed. The parties then kept each name and IBAN, and the bank could not export the batch.

**Cause.** The draft listed only the fields of a payout without a scheme, unless the export had that column.

**Fix.** Every draft has a scheme with a value, so it does not load until the debtor and the bank are filled in. A blank scheme would have loaded, since an existing profile keeps its meaning. The draft maps a column of bank codes to `bank_code`, and a constant `clearing_system` applies only to rows with a code. `sign` and `--dry-run` print a line whenever the parties will see the payees.

**Test.** `TestDraftNeedsTheUsersDecisionsAndThenReadsTheFile`, `TestPrivateProfileReadsIBANsBesideNationalAccounts` and `TestSummarySaysWhenThePartiesSeeThePayees`.
