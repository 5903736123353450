# Replaying a public proposal starved the replicas

Status: fixed. Rank 1.

**Found by** a model that followed up earlier reports.

**How it showed.** A client without any key submitted a logged `freeze-keys` of 100,000 keys again, 17 times a second. The p99 rose from 0.04 s to 4 s.

**Cause.** A replica expanded the key ranges of every proposal with valid approvals, and only then looked for its decision.

**Fix.** The replica verifies the approvals and the header, and parses the operations only if the proposal is neither decided nor expired. A replay now costs its signature checks, as any invalid envelope does. No verdict changes.

**Test.** `TestReplayedProposalIsNotExpanded` counts the allocations for a decided and an expired proposal.
