# Moving the evidence did not clear the alert, and hid the next fork

Status: fixed. Rank 2.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** After the documented move of the file, `fork` stayed raised. A second fork of the same party wrote no file, so a restart lost it.

**Cause.** The files were read only at the start, and evidence against a known culprit is dropped.

**Fix.** Each pass first forgets the forks whose file no longer exists.

**Cost.** None.

**Test.** `TestMovingEvidenceClearsAlertAndNextForkIsRecorded` in internal/verify/monitor.
