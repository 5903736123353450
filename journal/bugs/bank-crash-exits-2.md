# A crash exited with the code of a decision

Status: fixed. Rank 2.

**Found by** a model that tested the bank's commands.

**How it showed.** After SIGQUIT or SIGABRT, or a failed allocation, `custody cancel` exited with 2, which means "your payout is signed". For `bank accept` it means
"book the listed batches", and nothing asks for a repetition. A script that follows either table never pays.

**Cause.** The Go runtime exits with 2 after a panic, a fatal error and those two signals.

**Fix.** `bank`, `cancel` and `reconcile` set the traceback level `crash`, so the runtime ends them by SIGABRT. They also disable core dumps, which would hold tokens and payouts.
Another code for decisions would cover more, but would break every script that follows the documents.

**What remains.** The runtime still exits with 2 if it fails before the command starts, as under `ulimit -v 1000000`. No code of the program has run then. The command has printed
neither its proof nor its summary line, and the same limit fails every run, so it shows at the first one.

**Cost.** None.

**Test.** `TestCrashHasNoExitCode` in cmd/custody.
