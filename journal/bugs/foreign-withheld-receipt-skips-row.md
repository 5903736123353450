# Another cluster's withheld receipt kept a row from being signed

Status: fixed. Rank 2. No release had it.

**Found by** a model that tested the real programs.

**How it showed.** A user rehearsed `custody withhold` at a test cluster, and then signed the same file in the same directory at another cluster. The run exited with 0, although that row was not in the log.
`--release` then put the foreign receipt into the output.

**Cause.** Only the row's content was compared with the withheld receipt.

**Fix.** Each withheld receipt that has a row gets the check that ties an earlier output to the gateway's log. If one fails, the run sends nothing and names the file. `--release` refuses a receipt of another origin than the output's.

**Cost.** One lookup for each withheld row.

**Test.** `TestWithheldReceiptOfAnotherLogStandsForNoRow` fails without the fix. The tester's run now exits with 1.
