# `False` is signed as a request ID

Status: fixed. Rank 1.

**Found by** a model that compared other projects' bug reports with this program.

**How it showed.** Two monthly pain.001 files each had one transaction with the `EndToEndId` `False`, which Odoo writes for a missing value. Both runs exited with 0. The second counted as a retry, so one debt was never paid.

**Cause.** The lists of missing values lacked `false`.

**Fix.** `false` is a placeholder for IDs, names, banks and accounts. So are the nil UUID after a prefix, and a prefix without a number such as `payout-`, which PHP and Ruby make of a missing value. These are objections, not errors, so a logged row still gets its receipt. See [shared checks](../shared-payout-checks.md).

**Test.** `TestMissingValueIsNoIDBankOrPayee` and `TestSharedChecksObjectToAFileButLeaveItReadable`.
