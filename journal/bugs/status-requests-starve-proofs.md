# Open status pages made a party refuse checkpoints

Status: fixed. Rank 2.

**Found by** a model that tested [the inventory of the log](complete-without-log-segment.md), which caused it.

**How it showed.** With 300 requests a second for `/status`, monitors got 429 for `/checkpoint`.

**Cause.** A status waits for the next step of the inventory, and held one of the few worker slots of the public API meanwhile.

**Fix.** `/status` and `/policy` release their slot before they build the report. The CPU budget still admits them, and concurrent ones share a step.

**Cost.** None.

**Test.** `TestWaitingReportsDelayNoCheckpoint` in `internal/replica/logserver`.
