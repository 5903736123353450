# Both verifiers accepted a receipt under the name `cancellation`

Status: fixed. Rank 1.

**Found by** a model that tested the verifiers.

**How it showed.** `{"cancellation": <receipt of a signed payout>}` gave exit code 0 in `custody verify` and in the JavaScript verifier. A script that trusts
the member's name and the exit code would reissue a payable payout. The reverse passed too.

**Cause.** Both removed the wrapper without keeping its name, and inferred the kind from the inner fields.

**Fix.** The name selects the only kind that the member may hold. The status page uses the same module. The gateway's own Go client decodes the two members into
distinct types, so it never had the mistake.

**Cost.** None.

**Test.** Two lines of `TestAllVerifiersJudgePayoutsAndCancellations` in `internal/verify/receiptfile`, which both verifiers accepted before.
