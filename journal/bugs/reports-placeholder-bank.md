# A payout is signed for a bank whose name is a placeholder

Status: fixed. Rank 2.

**Found by** a model that compared other projects' bug reports with this program.

**How it showed.** A row with the `executing_bank` `NOTPROVIDED` was signed, which used up its ID for a bank that does not exist.

**Cause.** Only the pain.001 reader knew that word.

**Fix.** The [shared check](../shared-payout-checks.md) of missing values covers the bank and every name. It also knows `NOTAVAIL`, which has the form of a BIC.

**Test.** `TestMissingValueIsNoIDBankOrPayee`.
