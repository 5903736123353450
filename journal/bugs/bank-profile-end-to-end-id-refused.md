# A profile cannot take `request_id` and `end_to_end_id` from one column

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** Such a profile was refused with an error that did not name `end_to_end_id`.

**Cause.** Only `reference` could share the ID's column.

**Fix.** `end_to_end_id` and `creditor_reference` can too, and the error names any other field.

**Test.** `TestPrivateProfileReadsIBANsBesideNationalAccounts`.
