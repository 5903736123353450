# The review of a file showed one account as many payees

Status: fixed. Rank 2.

**Found by** the model that [reviewed approvals and tokens](../review-approvals.md), with a payout file.

**How it showed.** A file had 500 SEPA payouts of EUR 90 to one IBAN, each with another branch code in its `bic`. `custody approve-payouts` showed 500 payees and no sum to one payee. The count and the total were right.

**Cause.** The review added up payouts under the text that it shows. The author of a request can vary parts of that text without changing where the money goes.

**Fix.** It adds them up under a reduced form. That has no bank for an IBAN, no BIC beside a bank code, no branch code, and no letter case, separators or leading zeros.

**Cost.** Two payees that differ only in those parts count as one, and the sum names one of them. A thief with many accounts still divides a sum.

**Test.** `TestReviewAddsAllSpellingsOfOnePayee` in `internal/approver`.
