# A return with cut or recased IDs was recorded for the wrong payout

Status: fixed. Rank 1.

**Found by** a model that compared the product with bug reports of other payment software.

**How it showed.** `RENT-2040-01-042-2` came back with both IDs cut to 16 characters, and the ledger returned `RENT-2040-01-042`.

**Cause.** An `OrgnlInstrId` that was not exact counted as an interbank ID, and the end-to-end ID was then looked up as it was.

**Fix.** An `OrgnlInstrId` that may be an altered `InstrId` refuses the file. So does an end-to-end ID that may be a cut or recased ID of another payout with the same account and amount, or of an imported one. A file without `InstrId`s now reads the import once.

**Test.** `TestAlteredIDsAreAmbiguous` and `TestAlteredIDOfAnImportedPayoutIsAmbiguous` in bank.
