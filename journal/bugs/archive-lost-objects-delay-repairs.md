# Each lost object of an archive paused all repairs

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools on real processes.

**How it showed.** With five lost objects, the section `Lost data` took 48 s to appear. Thousands would take about a day, by calculation.

**Cause.** Each failed repair paused the step for 5 to 30 s. An object that the party can repair itself waited behind all lost ones, and the party reports its gap only without such an object.

**Fix.** Each object gets its first attempt without a pause, and before any gets a second. A repeated failure, or a bucket that does not answer, still pauses the step. After a restart, the party attempts all lost objects once more.

**Test.** `TestUnrepairableObjectsDelayNoOtherRepair`. The real processes were not run again.
