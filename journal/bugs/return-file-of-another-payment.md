# A return of another payment was recorded for a payout

Status: fixed. Rank 1.

**Found by** a model that tested ISO 20022 files and the clients.

**How it showed.** A pacs.004 file returned a direct debit, or named other accounts in `RtrChain`. It was recorded for the payout with the same `EndToEndId` and amount, whose payee still had the money.

**Cause.** The reader ignored `OrgnlMsgNmId`, and compared only the accounts in `OrgnlTxRef`.

**Fix.** It refuses another ISO 20022 message than pacs.008 or pain.001, and compares the accounts of `RtrChain` too.

**Cost.** A return whose `RtrChain` names a bank's own account is recorded by its request ID.

**Test.** `TestReturnFileIsRefusedInDoubt` in `bank`.
