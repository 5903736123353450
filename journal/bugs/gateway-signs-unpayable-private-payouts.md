# The gateway signed private payouts that no bank pays, or that no row matches

Status: fixed. Rank 2.

**Found by** a model that tested private payouts as a platform and a bank, before their release.

**How it showed.** `POST /v1/payouts` used up an ID in three cases. A debtor's account `200415 12345678` was signed, although a key list refuses it after `debits`. A replacement with another bank than its first payout was signed if both were in one call. And in the scheme `general`, a name with a soft hyphen and the account `IBAN DE89…` were signed as they were. A file normalizes both, so `custody cancel --expected` with the same fields reported another payout.

**Cause.** The key list, the reader of payout files and the gateway each had a rule that the scheme lacked, and the gateway looked for a first payout only in the log.

**Fix.** The scheme refuses such an account or text, with the functions that the key list and the reader use. Normalizing them instead would have frozen Unicode's tables and the IBAN registry into every retry. The gateway also checks a replacement against a first payout of the same call.

**Cost.** A backend must remove invisible characters itself, as it already had to for `sepa`.

**Test.** `TestErrorNamesTheFieldAndTheRule` in `internal/scheme`, and `TestReplacementGetsTheReceiptOfItsFirstPayout` in `internal/gateway`.
