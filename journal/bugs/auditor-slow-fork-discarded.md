# The monitor discarded the forked checkpoints of a slow party

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** A party served a cosigned fork after 1.3 s, well within the timeout. The monitor received 20 such answers in 40 s, and raised nothing.

**Cause.** A poll waits at most a second after the quorum. The poller dropped each answer that had missed its poll. `--once` and the audit did not even wait for one.

**Fix.** The poller keeps late answers, and the next pass compares them. Those that arrive before an exit or a change of epoch are stored as claims. `--once` waits for each party until its
timeout, and the audit for 5 s.

**Options.** Waiting for all parties in every pass would let one paused party slow a running monitor from one pass a second to one in five.

**Cost.** Beside a party that does not answer, `--once` and the audit take up to 5 s longer.

**Test.** `TestForkThatMissesItsPassIsCompared` in internal/verify/monitor, `TestSinglePassWaitsForForkOfSlowParty` in cmd/custody, and `TestForkOfSlowPartyFailsAudit` in internal/verify/audit.
