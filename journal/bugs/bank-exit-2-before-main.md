# A failure of the Go runtime at start-up exited with the code of a decision

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it showed.** `bank accept` exited with 2 under `ulimit -v` of 500000 to 1300000, with a malformed `GOMEMLIMIT`, or after SIGQUIT in about its first 20 ms. `cancel` and `reconcile` start in the same way.

**Cause.** The runtime's code for a fatal error is fixed at 2. It reserves its address space and reads `GOMEMLIMIT` before any package is initialized.

**Fix.** The runtime passes its output through `runtime.overrideWrite`, a variable that it keeps for other packages to set. A static initializer sets it at link time, so the hook runs even before the heap exists.
It exits with 1 after the line that names a fatal error, and is removed once [the traceback level](bank-crash-exits-2.md) is set.

| Exits with 2, on Linux | Before | After |
|---|---|---|
| 240 values of `ulimit -v` from 100000 to 2490000 | 98 | 0 |
| SIGQUIT at 300 times from 0 to 30 ms | 231 | 0 |

| Other option | Why not |
|---|---|
| A `//go:debug` line. | The traceback level is no `GODEBUG` setting. |
| Initialize `runtime.traceback_env` at link time, or set the level in a package initializer. | Either takes effect after the address space is reserved, and process 1 does not die by its own signal. |
| Run the command in a child. | The parent is a Go program with the same limit and environment. |
| Give decisions another code. | Every script that follows the released documents would misread each rejection and each signed payout. |

**Cost.** A crash of any command before its arguments are parsed prints its cause but no stack trace. The hook depends on how the runtime's messages begin.

**Test.** `TestRuntimeFailureBeforeMainHasNoDecisionCode` and `TestSmallAddressSpaceHasNoDecisionCode` in cmd/custody. Both fail without the hook.
