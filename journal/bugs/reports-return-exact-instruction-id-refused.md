# A return with the exact `InstrId` was refused for its end-to-end ID

Status: fixed. Rank 2.

**Found by** a model that compared the product with bug reports of other payment software.

**How it showed.** A return had the exported `InstrId`, the account and the amount, and the `OrgnlEndToEndId` `NOTPROVIDED`. The whole file was refused.

**Cause.** The end-to-end ID was compared byte for byte.

**Fix.** With the exact `InstrId`, that ID may be `NOTPROVIDED`, cut or recased. An unrelated one still refuses the file. There is no cost.

**Test.** `TestAlteredIDsAreAmbiguous` in bank.
