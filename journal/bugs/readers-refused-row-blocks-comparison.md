# Most refused rows stopped the comparison with a user's records

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the readers.

**How it showed.** The gateway refused a SEPA name with `_`, and the backend sent a correction with the same ID. With both records, `reconcile` aborted and the monitor reported a theft. A missing member, or a number as the amount, made the whole file invalid.

**Cause.** Only a row without a message and with a parsed ID was skipped. A row that violates its scheme has a message, and the parsing of the others ended before their ID.

**Fix.** A row that fails the gateway's scheme check or its objections is *refusable*. It yields to a valid row with its ID in any file, and is compared if it is alone, since an earlier release or `accept_values` may have signed it. Two different refusable rows count as an invalid one. The ID of a JSON object is parsed even after a missing or mistyped member.
The reader keeps each refusable row in memory until the file ends. A row that was refused only for its date or its key still conflicted with its correction, because the file does not show that, until a [later fix](refused-row-conflicts-with-correction.md).

**Test.** `TestRefusedRowYieldsToItsCorrection` and `TestRefusableRowYieldsToAValidOne`. `FuzzSkipInvalidRow` covers the parser.
