# A monitor that could not write its state reported no fork

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** With a full disk, the pass that verified a fork printed nothing and exited with 1. The next pass exited with 0.

**Cause.** The error of saving returned before the report was built. A failure to save `keys.json`, or to print an entry, discarded a finished report too.

**Fix.** A failed save is an `unverified` alert. The monitor goes on, keeps the evidence in memory, prints it, and tries again in each pass. Unsaved claims are printed too.
A report with a fork is returned beside any error, so exit code 3 wins.

**Options.** Reporting once and then exiting would leave the evidence only in the output, and the metric would vanish with the process.

**Cost.** A running monitor no longer exits on a full disk, so its alerts must be watched, not only its process.

**Test.** `TestForkIsReportedAndKeptWhileStateIsUnwritable` in internal/verify/monitor.
