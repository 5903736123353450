# `custody sign` advised a new ID where the decision table forbids one

Status: fixed. Rank 2.

**Found by** a model that compared the commands' errors with the decision table.

**How it showed.** The error of an incomplete run permitted a new request ID once `custody cancel` had "shown a payout that you did not issue". That includes one that may pay the same payee, for which a new ID can pay twice.

**Cause.** The text was older than the distinction between exit codes 1 and 3.

**Fix.** It names the exit codes.

**Cost.** None.

**Test.** `TestConflictPermitsANewIDOnlyAsTheDecisionTableDoes` checks the text, and failed without the fix.
