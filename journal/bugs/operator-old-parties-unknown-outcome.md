# A proposal that needs inactive rules ended with an unknown outcome

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools.

**How it showed.** With fewer than three upgraded replicas, `submit` of `create-namespace` waited 60 s, and called the outcome unknown.

**Cause.** A replica of the earlier release cannot parse such a proposal, so three equal decisions never arrived.

**Fix.** While it submits such a proposal, the command also reads the parties' reports. It names the missing rules once five of them report earlier ones. The reports delay no submission, and a machine that reaches no public URL behaves as before.

**Test.** `TestReleaseGatewaySignsWithADerivedKey` first submits such a proposal to seven replicas of `9c60989`.
