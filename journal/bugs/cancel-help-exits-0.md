# `custody cancel` exited with 0 for the request ID `-h`

Status: fixed. Rank 2.

**Found by** a model that tested the decision table.

**How it showed.** `-h`, `--help` and `--version` are valid request IDs. The command printed its help and exited with 0, which means that the ID is cancelled. `bank return` did the same.

**Cause.** The parser ends the process with 0 after it has printed the text.

**Fix.** For `cancel`, `bank` and `reconcile`, these flags exit with 1 beside any other option, which each real call has. The error and the manual name `--`.

**Cost.** Appending `--help` to a full command line of those commands prints the help, but exits with 1.

**Test.** `TestRequestIDThatPrintsTextIsNoSuccess` in cmd/custody failed without the fix.
