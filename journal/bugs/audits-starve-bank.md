# A bank read the proposals from the budget that audits use up

Status: fixed. Rank 2.

**Found by** a model that read the log client.

**How it showed.** It was not shown on a cluster. In a test in which the parties refuse tiles with 429, as they do under many audits, reading the voids failed.

**Cause.** Each run fetched a hash tile and a bundle of 256 entries for every proposal.

**Fix.** It fetches each entry with its inclusion proof, as the monitor's list of changes already did, and the two share that code.

**Options.** Keeping the proposals between runs would also save requests, but needs another stored format in each caller.

**Cost.** About six small requests for each proposal instead of two large ones. Each run still reads every proposal.

**Test.** `TestGovernanceStateIsReadWhileAuditsUseUpTileBudget` in internal/verify/logclient.
