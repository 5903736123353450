# A draft profile dropped a bank code, and permitted `DO NOT PAY`

Status: fixed. Rank 1.

Found by a model that pasted draft profiles without reading them. Each of these drafts loaded as it was, or once the account's column was named:

- It ignored `Sort code` if the first row had an IBAN, or if the account's column had an unknown name. National accounts were then signed without their bank code.
- It joined a code that the account already had, or the payer's code and the payee's, which gave `401276 401276 55001201` and `200000 401276 55001201`.
- It required the value of a column that had only one, such as `DO NOT PAY`, `cents`, another IBAN, or the ID of a payout that the row reissues.

**Cause.** The draft used the verdicts of the word lists to make decisions, although those lists are only complete enough to refuse.

**Fix.** The draft ignores only harmless names, and copies no value into `[require]`. It joins a bank code only if there is one candidate, which the first account lacks.
It no longer takes `Fee amount` for the amount. A file with both `IBAN` and `Account number` now gets a draft too.

**Cost.** The user decides on more columns, once for each layout.

**Test.** `TestDraftDecidesNothingThatBearsOnThePayment`.
