# A bank code without the optional `ClrSysId` is refused

Status: fixed. Rank 2.

**Found by** a model that compared other projects' bug reports with this program.

**How it showed.** A valid pain.001 file had a routing number and the bank's country `US`, but no `ClrSysId`. The error named no element of the file.

**Cause.** The reader did not derive the system.

**Fix.** The bank's BIC or country gives the system for the United States, the United Kingdom, Australia and Germany. Such a code beside an IBAN is dropped. Otherwise the error names the element. The currency is no evidence, since dollars go to many countries.

**Test.** `TestOptionalFormsOfAnInitiationAreRead`.
