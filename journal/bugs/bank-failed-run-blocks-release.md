# One failed run made the previous program refuse the ledger

Status: fixed. Rank 2.

**Found by** a model that read the fixes of the bank's ledger.

**How it showed.** A run against a cluster that was not upgraded yet failed, but had rebuilt `index/` with version 2. `97c0637` then refused the ledger until that directory was deleted.

**Cause.** Runs of both versions had the same names, and `97c0637` fails on a version that it does not know.

**Fix.** Names of version 2 start with `v2-`. `97c0637` removes such files as unused, and rebuilds its index. Names of version 1 still reveal a journal that is older than the index. Building the index only after the parties' answer would leave the same state after any later failure.

**Cost.** Each change of program rebuilds the index.

**Test.** `TestRebuiltIndexHasNoNameOfVersion1` in bank.
