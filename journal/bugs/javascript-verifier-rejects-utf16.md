# The JavaScript verifier rejected a receipts file in UTF-16

Status: fixed. Rank 2.

**Found by** a model that compared the two verifiers.

**How it showed.** `custody verify` accepted a file in UTF-16 with a byte-order mark, as Windows PowerShell writes it. `verify-receipts.mjs` called every line invalid.

**Cause.** It decoded each line as UTF-8.

**Fix.** It converts a file with such a mark first.

**Cost.** None.

**Test.** `TestAllVerifiersReadUTF16` in internal/verify/receiptfile failed for JavaScript before the fix.
