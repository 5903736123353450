# A replica ended without a message at an epoch switch

Status: not reproduced. Rank 2.

**Found by** `TestReplaceEveryPartyUnderLoad`, once, on a machine that also ran other clusters and their fault scripts.

**How it showed.** A replica logged `entering a new epoch` and nothing more. Its process was gone at the end of the test, and the other six signed on.

**What was checked.** Every error and panic writes to that log, so a signal is the likely cause. Its sender is unknown. 32 more runs, with 224 switches, passed on a busy machine. The test now logs how each server exits. A [later reading](../unconfirmed-leads.md#failures-whose-errors-were-lost) found a possible sender.

Another failure of the same run was a defect of the tests: the Byzantine proxy crashed on a job without a checkpoint, as the other proxy sends them. It now passes such a job on.
