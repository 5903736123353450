# `/readyz` was 200 on a gateway that could not sign

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** A gateway could not reach parties 1 and 2, and the signer of party 3 was killed. Each request ended after 9 s with "no verified answer", while `/readyz` stayed 200. Another gateway signed.

**Cause.** `checkAnswers` tested separately that five parties answer and that five are healthy. Only four were both, and the log key needs five.

**Fix.** `Assessments.Merge` counts only contributors that the client reaches, and names the others as unreachable. See [protocol-false-no-quorum](protocol-false-no-quorum.md) for the rule.

**Cost.** None.

**Tests.** `TestReadinessNeedsFiveHealthyPartiesAmongThoseThatAnswer` fails without the fix. `TestDiagnosesAgreeWithSigningUnderPartitions` also draws the parties that the client reaches.
