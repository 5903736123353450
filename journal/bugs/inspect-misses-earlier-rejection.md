# `inspect --policy` predicted success for a proposal that was rejected earlier

Status: fixed. Rank 2.

**Found by** a model that tested the governance commands.

**How it showed.** A freeze was submitted before its key existed, and was rejected for good. Once the key existed, `inspect --policy` said that it would take effect. `submit` then failed correctly, so nobody took it for applied.
In the same way it said that three approvals suffice for a limit that had been rejected for widening, and so needed five although it now narrowed.

**Cause.** Rejections are not logged, and `inspect` read only the public log. That log is the same whether or not the proposal was submitted.

**Fix.** `inspect --policy` also sends the proposal to the replicas, without approvals. They never order such an envelope, and already answered it with a final decision. They now also answer it with a
rejection that five approvals overrule. That is no replicated state and no new message. Three equal decisions include an honest one. "No decision" takes five answers, because three can come from two faulty parties and one that lags.

| Option | Result |
|---|---|
| Log rejections. | A new kind of entry for every reader, which could not cover the rejections so far. |
| Fail if the replicas do not answer. | `inspect --policy` would stop working on a machine that reaches only the public logs, and during an outage. So it says that an earlier rejection is unknown, predicts nothing, and exits with 0. |

**Cost.** Without an answer of the replicas, the command takes 10 s longer, and up to 4 s more to look for later epochs. Each query of an undecided proposal counts in `custody_client_failures_total`.

**Test.** `TestProcedures/InspectReportsAnEarlierRejection` and `TestProcedures/InspectReportsTheQuorumAfterARejection` in `test/e2e`, and those of `query_test.go` in `internal/operator/submit`.
