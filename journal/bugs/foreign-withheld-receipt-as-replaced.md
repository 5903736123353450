# Another cluster's withheld receipt could become `replaced`

Status: fixed. Rank 2. No release had it.

**Found by** a model that read the [fix for archived first payouts](file-cannot-replace-archived-payout.md). Another model reproduced it in a unit test.

**How it showed.** A run against a test cluster had withheld a receipt in the output's directory. The real payout with that ID was archived. Without `--policy`, its replacement was checked against the test payout,
and was signed with that receipt in `replaced`, which no bank accepts.

**Cause.** Without a policy, only a receipt's own signature is checked. A lookup ties the output to the gateway's log, but the withheld receipts belong to every output of their directory.

**Fix.** A withheld receipt serves as a first payout only if it is valid under `--policy`. The refusal names that option.

We first left it that such a receipt withholds an equal row of another cluster's run. A tester [showed that to be a bug too](foreign-withheld-receipt-skips-row.md).

**Cost.** This case needs `--policy`.

**Test.** `TestWithheldReceiptOfAnotherLogIsNoFirstPayout` fails without the fix.
