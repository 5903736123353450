# A crash exited with the code of a decision

Status: fixed. Rank 2.

**Found by** a model that tested the bank's commands.

**How it showed.** After SIGQUIT or SIGABRT, or a failed allocation, `custody cancel` exited with 2, which means "your payout is signed". For `bank accept` it means
"book the listed batches", and nothing asks for a repetition. A script that follows either table never pays.

**Cause.** The Go runtime exits with 2 after a panic, a fatal error and those two signals.

**Fix.** `bank`, `cancel` and `reconcile` set the traceback level `crash`, so the runtime ends them by SIGABRT. They also disable core dumps, which would hold tokens and payouts.
Another code for decisions would cover more, but would break every script that follows the documents.

**What remained.** The same code [as process 1](bank-exit-2-as-process-1.md), and [before the command starts](bank-exit-2-before-main.md).

**Cost.** None.

**Test.** `TestCrashHasNoExitCode` in cmd/custody.
