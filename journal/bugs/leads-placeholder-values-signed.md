# `/v1/payouts` signs the placeholders that `custody sign` refuses

Status: fixed. Rank 1.

**Found by** a model that tested real processes.

**How it showed.** A backend sent two months' rent as `payout-None`. Both calls got a receipt, the bank exited with 0 twice, and one debt was never paid. The payee `undefined` was signed too.

**Cause.** Only the reader of files had these checks.

**Fix.** The gateway and the reader share `lint.ListObjections`. A payout overrides an objection with `accept_values`, which `custody sign` fills from `--accept-value`. A logged payout is never refused. `/v1/sign` still signs any ID that the API permits; [shared checks](../shared-payout-checks.md) has the reason.

**Test.** `TestMissingValueIsSignedOnlyOnceItIsAccepted` and `TestAcceptedValueReachesTheGatewayOnlyWhereItIsNeeded`.
