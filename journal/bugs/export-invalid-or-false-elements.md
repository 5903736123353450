# One payout could make the export of its batch invalid

Status: fixed. Rank 2.

**Found by** a model that tested ISO 20022 files and the clients.

**How it showed.** `xmllint` rejected an export with the `execution_date` 0000-01-01, and one with a UUID as the account. A ledger named Barclays was exported as the BIC `BARCLAYS`, and any other name as `Nm`, which SEPA does not permit.

**Cause.** Go's dates have a year 0, and XML's do not. The writer chose `IBAN` and `BICFI` by the form of a value alone.

**Fix.** The schemes refuse the year 0. A UUID is `Othr/Id`. Only a valid BIC in upper case is `BICFI`, and SEPA otherwise gets `NOTPROVIDED`.

**Cost.** None.

**Test.** `TestEveryFieldSurvivesWritingAndReading`, `TestOnlyABICIsWrittenAsOne` and `TestErrorNamesTheFieldAndTheRule`.
