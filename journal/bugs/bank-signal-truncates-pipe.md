# After a signal, a cut pipe was taken for the whole input

Status: fixed. Rank 1.

**Found by** a model that tested the bank's commands in pipelines.

**How it showed.** SIGINT or SIGTERM to a pipeline ended the producer after 3 of 10 lines. `bank init --paid`, `bank accept` and `verify` then exited with 0.
The new ledger paid the other seven payouts again. The key list and `governance propose --keys-file` had the same fault.

**Cause.** Every command catches the first signal, and these read on to the end of the pipe. `init` had no context, and the others checked theirs only after a full 256 KiB.

**Fix.** `process.OpenInput` returns a reader that fails once the context has ended, also in a blocked read. The processes of a group get their signals in turn, so the end of a pipe can come
first; the reader waits 500 ms there. `InspectLines` checks its context at the end too, for callers of the Go API. A producer that crashes sends no signal at all, and an import cannot be
repeated, so `init` takes its payments only from regular files.

| Option | Why not |
|---|---|
| Do not catch signals in these commands. | The race with the end of the pipe remains, and the documented exit code is 1. |
| Refuse pipes everywhere. | `accept` and `verify` can be repeated, and a decompressor is an ordinary producer for them. |
| Require a count with a piped `--paid`. | It is one more option, and a temporary file does the same. |

**Cost.** A command that reads a pipe takes 500 ms longer. `--paid` refuses a pipe.

**Tests.** `TestInterruptedPipeHasNoEnd` in internal/platform/process, `TestCutPipeIsNotTakenForWholeInput` in cmd/custody, and `TestRunInterruptedAtEndOfInputAcceptsNothing` in bank.
