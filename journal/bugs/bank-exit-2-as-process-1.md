# As process 1, a signal gave the exit code of a decision

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it showed.** As the first process of a PID namespace, `cancel` and `bank accept` exited with 2 after SIGHUP, SIGQUIT or SIGABRT.

**Cause.** [The earlier fix](bank-crash-exits-2.md) relies on death by a signal. The kernel does not end process 1 that way, and the runtime then exits with 2.

**Fix.** As process 1, `bank`, `cancel` and `reconcile` run in a child, forward the signals, and exit with the child's code, or 128 plus its signal. Handling the three signals would not cover a panic, a fatal error or a second SIGTERM.

**Cost.** One more process in such a container. [A failure before the command starts](bank-exit-2-before-main.md) remains.

**Test.** `TestProcess1ReportsFatalSignal` in cmd/custody. It substitutes the process ID, since a namespace needs privileges.
