# A failure of the Go runtime at start-up exits with the code of a decision

Status: open. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it shows.** `bank accept` exits with 2 under `ulimit -v` of 500000 to 1300000, with a malformed `GOMEMLIMIT`, or after SIGQUIT in about its first 20 ms. `cancel` and `reconcile` start in the same way. The command has printed no receipt, batch or summary line.

**Cause.** The runtime's code for a fatal error is fixed at 2. It reserves its address space and reads `GOMEMLIMIT` before any package is initialized, so no code of the program can intervene.

| Option | Why not |
|---|---|
| Set the traceback level in a package initializer. | It shortens the time for SIGQUIT, but still follows the runtime's own start. |
| Run the command in a child. | The parent is a Go program with the same limit and environment. |
| Give decisions another code. | That removes the bug, but every script that follows the released documents would misread each rejection and each signed payout. |

A script avoids it by taking 2 for a decision only together with the command's output.

**Test.** `TestRuntimeFailureBeforeMainHasNoDecisionCode` in cmd/custody, an expected failure.
